"""Plain `cp` puts back an older copy of a running job's file, by the same calls that the task could have made. The result
has that file as the task last saw it, and the job is not run again. CONTROL=1 leaves the `cp` out."""

from rig import *


def case_one_file():
    with Rig() as rig:
        go = rig.lab / "go"
        script = f"echo 1 > lines; for n in 2 3; do until [ -e {go}$n ]; do sleep 0.1; done; echo $n >> lines; done"
        script = f"echo count >> {rig.counter}; {script}; cp lines {rig.lab}/last"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("count", script))
        job = rig.job("submit", "w", "count")["job"]
        found = lambda: next(rig.dir.glob("w.jobs/work/*/*/out/lines"), None)
        until(lambda: found() and found().read_text(), "the first line")
        shutil.copyfile(found(), rig.dir / "backup")
        Path(f"{go}2").touch()
        until(lambda: "2" in found().read_text(), "the second line")
        if not os.environ.get("CONTROL"):
            shutil.copyfile(rig.dir / "backup", found())
        Path(f"{go}3").touch()
        state = rig.job("wait", job, "--out", "out")["state"]
        need(state in ("succeeded", "interrupted"), f"the job is {state}")
        lines = (rig.dir / "out/lines").read_text()
        need(lines == (rig.lab / "last").read_text(), f"the result has other lines: {lines!r}")
        need(rig.starts()["count"] == 1, "the job ran again")


main(globals())
