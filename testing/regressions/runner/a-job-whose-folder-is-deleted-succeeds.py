"""Somebody clears a job's folder as old scratch while a reagent's task, which has written its reads, waits for its instrument.

Right: `interrupted` or `failed`, with a note, as when the folder is renamed. `succeeded` says that the result is whole. The control deletes nothing."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_success_comes_only_with_the_file():
    with Rig() as rig:
        script = f"echo bases > reads.txt; pwd -P > {rig.lab}/folder; touch {rig.lab}/began; until [ -e {rig.lab}/go ]; do sleep 0.1; done; echo washed"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true"))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "began").exists, "the task")
        time.sleep(2)
        if not CONTROL:
            shutil.rmtree((rig.lab / "folder").read_text().strip())
        time.sleep(3)
        (rig.lab / "go").touch()
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        said = (
            f"{job['state']} with the files {job['files']}, exit {job['rc']} and the note {job.get('note')!r}"
        )
        need(job["state"] != "succeeded" or job["files"] == ["reads.txt"], said)


main(globals())
