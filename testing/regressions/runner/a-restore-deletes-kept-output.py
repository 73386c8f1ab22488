"""A worker's folder can be restored at any time, also while `worker kept` has the only copy of a reagent's output."""

from steps import *


def case_undelivered_output_outlasts_a_restore():
    with Rig() as rig:
        task = shell_task("seq", "seq 100000 > reads", more="require_key = true\nmax_output = 1000")
        rig.add_worker("w", rig.add_user(), tasks=task)
        stop(rig)
        subprocess.run(["cp", "-a", rig.folders["w"], rig.lab / "backup"], check=True)
        start(rig)
        job = rig.job("run", "w", "seq", "--key", "FC1", "--wait", "60s")
        need("sealrun worker kept" in job["note"], f"set-up: {job}")
        stop(rig)
        subprocess.run(["rsync", "-a", "--delete", f"{rig.lab}/backup/", rig.folders["w"]], check=True)
        start(rig)
        rig.cli("worker", "kept", "--dir", rig.folders["w"], "--out", "all")
        lines = [len(it.read_text().split()) for it in (rig.dir / "all").rglob("reads")]
        need(lines == [100000], f"`worker kept` has files of {lines} lines")


main(globals())
