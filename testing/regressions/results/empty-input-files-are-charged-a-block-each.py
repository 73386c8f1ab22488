"""A folder of 30,000 empty files, which take no blocks, goes to a worker with 95 MiB free. CONTROL=1 sends 3,000."""

from rig import *


def case_inputs_that_fit_are_unpacked():
    with Rig() as rig:
        tasks = shell_task("count", 'ls "$1" | wc -l', "folder")
        rig.add_worker("w", rig.add_user(), tasks=tasks, under=rig.small_disk(100))
        (rig.dir / "many").mkdir()
        for n in range(3000 if os.environ.get("CONTROL") == "1" else 30000):
            (rig.dir / f"many/{n}").touch()
        (rig.dir / "one").write_text("x")
        job = rig.job("run", "w", "count", "folder=many", "--wait", "20s")
        later = rig.job("run", "w", "count", "folder=one", "--wait", "10s")
        need(
            job["state"] == "succeeded",
            f"it is {job['state']} ({job['waiting']}); the next is {later['state']}",
        )


main(globals())
