"""A broken upload is repeated in a home that had room for it, with `--leave` added.
The home is on a disk of 30 MiB, and the input has 18 MiB. CONTROL=1 makes that disk 60 MiB."""

from steps import *


def repeat(command, *more):
    with Rig() as rig:
        rig.small_disk(60 if os.environ.get("CONTROL") else 30, "alice").chmod(0o700)
        line = Line(rig)
        rig.add_worker("w", rig.add_user(urls=line.urls), tasks=shell_task("sum", 'md5sum < "$1"', "data"))
        (rig.dir / "big").write_bytes(os.urandom(18 << 20))
        rig.sheet(["worker,task,data", "w,sum,big"])
        line.bytes_per_s = 1e6
        expect_set_up(rig.cli(*command, "--wait", "3s", ok=False).returncode == 14, "it was to stay pending")
        line.bytes_per_s = 0
        rig.cli(*command, *more, "--wait", "40s")


def case_it_is_left_the_second_time():
    repeat(("submit", "w", "sum", "data=big", "--key", "K"), "--leave")


main(globals())
