"""A job is no success if plain `cp` has put back an older copy of one of its files. CONTROL=1 leaves that out."""

from rig import *


def case_one_file():
    with Rig() as rig:
        go = rig.lab / "go"
        script = f"echo 1 > lines; for n in 2 3; do until [ -e {go}$n ]; do sleep 0.1; done; echo $n >> lines; done"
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
        if rig.job("wait", job, "--out", "out")["state"] == "succeeded":
            lines = (rig.dir / "out/lines").read_text().split()
            need(lines == ["1", "2", "3"], f"it succeeded with the lines {lines}")


main(globals())
