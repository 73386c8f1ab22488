"""A reagent has exited with 0, and its printed result waits for room. Each of the worker's processes gets one SIGTERM,
as from a service manager. The worker is copied to a larger disk, and room is then made on the old one. Needs root.

CONTROL=1 signals the worker alone.
"""

from outside import own_disk
from steps import *


def case_the_result_arrives():
    with Rig() as rig:
        disk, go = rig.small_disk(100), rig.lab / "go"
        script = f"echo $PPID > {rig.lab}/shim; echo FC1 >> {rig.counter}; until [ -e {go} ]; do sleep 0.05; done; seq 17000; echo end >> {rig.counter}"
        task = shell_task("seq", script, more="require_key = true")
        rig.add_worker("w", rig.add_user(), under=disk, tasks=task)
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the run")

        def is_full():
            ballast = os.listdir(disk / "w/ballast")
            own_disk.fill_with(disk / "filler")
            return not ballast

        until(is_full, "a full disk")
        go.touch()
        until(lambda: "waits to save" in (rig.dir / "w.err").read_text(), "the task's end")
        lists = Path(f"/proc/{rig.processes['w'].pid}/task").glob("*/children")
        for shim in [pid for it in lists for pid in it.read_text().split()]:
            if os.environ.get("CONTROL") != "1":
                os.kill(int(shim), signal.SIGTERM)
        stop(rig)
        (rig.dir / "new").mkdir(), copy_live("cp", "-a", "disk/w", "disk/w.jobs", "new", cwd=rig.dir)
        rig.folders["w"] = rig.dir / "new/w"
        start(rig)
        rig.job("wait", "w/FC1", "--wait", "3s")
        (disk / "filler").unlink()
        job = rig.job("wait", "w/FC1", "--wait", "20s")
        logs = rig.cli("logs", "w/FC1", ok=False).stdout
        on_disk = [it.stat().st_size for it in rig.dir.rglob("stdout*")]
        need(
            job["state"] == "succeeded",
            f"FC1 is {job['state']}, with {len(logs)} bytes of its result, and {on_disk} on the disks",
        )


main(globals())
