"""A backup takes a running job's file while that is still empty, and a restore puts it back with its time.

Its folder is one that the shim only polls. With CONTROL=1 the file has a first line by then.
"""

from sites import *

FIRST = "echo 0" if os.environ.get("CONTROL") else ":"


def case_too_many_folders():
    with Rig() as rig:
        wait = lambda n: f"echo at-{n} >> {rig.counter}; until [ -e {rig.lab}/{n} ]; do sleep 0.1; done"
        script = f"mkdir a; {FIRST} > a/lines; sleep 2; mkdir $(seq 1100); {wait(1)}"
        script += f"; echo 1 >> a/lines; {wait(2)}; echo 2 >> a/lines"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("count", script))
        job = rig.job("submit", "w", "count")["job"]
        for step in (1, 2):
            until(lambda step=step: rig.starts()[f"at-{step}"], "the next line")
            time.sleep(2)
            files = [next(rig.dir.glob("w.jobs/work/*/*/out/a/lines")), rig.dir / "backup"]
            shutil.copy2(*(files if step == 1 else reversed(files)))
            time.sleep(2)
            (rig.lab / str(step)).touch()
        if rig.job("wait", job, "--out", "out")["state"] == "succeeded":
            lines = (rig.dir / "out/a/lines").read_text().split()
            need("1" in lines, f"it succeeded with the lines {lines}")


main(globals())
