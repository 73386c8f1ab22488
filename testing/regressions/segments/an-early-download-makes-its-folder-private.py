"""A folder that `--out` makes has the usual permissions, even if its first bytes come while the task runs."""

from rig import *


def case_the_folder_and_its_parent():
    os.umask(0o022)
    with Rig() as rig:
        script = f"head -c 30000000 /dev/urandom > data; until [ -e {rig.lab}/go ]; do sleep 0.1; done"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("write", script))
        run = rig.spawn("run", "run", "w", "write", "--out", "runs/1", "--wait", "120s")
        until(lambda: list(rig.dir.glob("runs/1/.sealrun-early-*/*")), "the early download", 90)
        (rig.lab / "go").touch()
        need(run.wait() == 0, (rig.dir / "run.err").read_text())
        modes = {it: f"{(rig.dir / it).stat().st_mode & 0o777:o}" for it in ("runs", "runs/1")}
        need(set(modes.values()) == {"755"}, f"the modes are {modes}")


main(globals())
