"""A backup only reads the worker's folders while a job runs. Nothing is restored. The control takes no backup."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(before, after):
    with Rig() as rig:
        wait = f"touch {rig.lab}/at; until [ -e {rig.lab}/go ]; do sleep 0.1; done"
        script = f"set -e; RUN={rig.lab}/run; mkdir $RUN; {before}; {wait}; {after}"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true"))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "at").exists, "the first step")
        if not CONTROL:
            subprocess.run(
                ["rsync", "-a", rig.dir / "w", rig.dir / "w.jobs", rig.dir / "backup"], capture_output=True
            )
        time.sleep(3)
        (rig.lab / "go").touch()
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        need(job["state"] == "succeeded", f"{job['state']}: {job.get('note')}")


def case_the_instruments_folder_is_copied_after_each_cycle():
    attempt("echo A > $RUN/cycle1; cp -a $RUN/. .", "echo C > $RUN/cycle2; cp -a $RUN/. .")


def case_a_scratch_file_is_zipped_and_unzipped():
    attempt("echo A > $TMPDIR/r", "gzip $TMPDIR/r; gunzip $TMPDIR/r.gz; cat $TMPDIR/r > reads")


main(globals())
