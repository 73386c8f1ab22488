"""After a rename, a task's write by a full path fails, and one by a relative path works. The control lists its `outputs`."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_job_that_could_not_save_after_a_move_is_no_success():
    with Rig() as rig:
        script = f'touch {rig.lab}/began; until [ -e {rig.lab}/go ]; do sleep 0.1; done; echo ACGT > "$SEALRUN_OUT/reads.txt"; echo done > log'
        more = "require_key = true\n" + 'outputs = ["reads.txt"]' * CONTROL
        rig.add_worker("w", rig.add_user(), tasks=shell_task("sequence", script, more=more))
        rig.cli("submit", "w", "sequence", "--key", "FC1")
        until((rig.lab / "began").exists, "the start")
        rig.cli("worker", "stop", "--dir", rig.folders["w"])
        rig.kill("w")
        rig.folders["w"] = rig.folders["w"].rename(rig.dir / "novaseq")
        rig.start_worker("w")
        time.sleep(3)
        (rig.lab / "go").touch()
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        need(job["state"] in ("succeeded", "failed", "interrupted"), f"it did not end: {job}")
        need(
            job["state"] != "succeeded" or (rig.dir / "got/reads.txt").exists(),
            f"it succeeded with the files {job['files']} and the note {job.get('note')!r}",
        )


main(globals())
