"""A folder has just under 16 MiB of names, and its files were not written in the order of those. CONTROL=1: all have one time."""

from steps import *


def case_it_is_accepted():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("n", "true", "d"))
        deep = Path("/dev/shm/in") / ("x" * 200) / ("y" * 200)
        deep.mkdir(parents=True)
        for index in range((16 << 20) // 428 - 150):
            (deep / f"{index:010}").touch()
            os.utime(deep / f"{index:010}", (0, 1000 if os.environ.get("CONTROL") else 10**6 - index))
        rig.cli("submit", "w", "n", "d=/dev/shm/in", "--wait", "60s")


main(globals())
