"""A worker is stopped, and its folder is renamed and started again, while a job runs on."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_job_whose_result_went_astray_in_a_move_is_no_success():
    with Rig() as rig:
        script = f'touch {rig.lab}/began; until [ -e {rig.lab}/go ]; do sleep 0.1; done; set -e; mkdir -p "$SEALRUN_OUT/calls"; echo ACGT > "$SEALRUN_OUT/calls/reads.txt"'
        rig.add_worker("w", rig.add_user(), tasks=shell_task("sequence", script, more="require_key = true"))
        rig.cli("submit", "w", "sequence", "--key", "FC1")
        until((rig.lab / "began").exists, "the start")
        rig.cli("worker", "stop", "--dir", rig.folders["w"])
        rig.kill("w")
        if CONTROL:
            subprocess.run(["cp", "-a", rig.folders["w"], rig.dir / "novaseq"], check=True)
        else:
            rig.folders["w"].rename(rig.dir / "novaseq")
        rig.folders["w"] = rig.dir / "novaseq"
        rig.start_worker("w")
        time.sleep(3)
        (rig.lab / "go").touch()
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        need(job["state"] in ("succeeded", "failed", "interrupted"), f"it did not end: {job}")
        need(
            job["state"] != "succeeded" or (rig.dir / "got/calls/reads.txt").exists(),
            f"it succeeded with the files {job['files']} and the note {job.get('note')!r}",
        )
        return job["state"]


main(globals())
