"""A task that uses only full paths writes a file every few ms, and the worker's folder is renamed.
The control's task writes nothing in the 3 s before the rename."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_move_loses_no_cycle():
    with Rig() as rig:
        lab = rig.lab
        script = (
            f"touch {lab}/began; n=0; until [ -e {lab}/go ]; do n=$((n+1)); "
            f'[ -e {lab}/quiet ] || echo $n >> "$SEALRUN_OUT/reads"; sleep 0.005; done; echo $n cycles'
        )
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true"))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((lab / "began").exists, "the start")
        rig.cli("worker", "stop", "--dir", rig.folders["w"])
        rig.kill("w")
        if CONTROL:
            (lab / "quiet").touch()
        time.sleep(3 + random.random())
        rig.folders["w"] = rig.folders["w"].rename(rig.dir / "novaseq")
        (lab / "quiet").unlink(missing_ok=True)
        rig.start_worker("w")
        time.sleep(4)
        (lab / "go").touch()
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        lines = len((rig.dir / "got/reads").read_text().split())
        said = f"{job['state']} with {lines} of {job['stdout']} saved; note {job.get('note')!r}"
        need(job["state"] == "succeeded" and job["stdout"] == f"{lines} cycles\n", said)


main(globals())
