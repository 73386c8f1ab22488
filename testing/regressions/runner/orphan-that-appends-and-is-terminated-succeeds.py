"""A detached writer, which has its result open only for each append, gets SIGTERM from outside. The control sends SIGKILL."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_job_whose_writer_was_killed_is_no_success():
    with Rig() as rig:
        writer = f"echo 1 >> reads.txt; echo $$ > {rig.lab}/pid; read <>$TMPDIR/in; echo 2 >> reads.txt"
        script = f"mkfifo $TMPDIR/in; (bash -c '{writer}' &); until [ -e {rig.lab}/go ]; do sleep 0.1; done"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("sequence", script))
        rig.cli("submit", "w", "sequence", "--key", "FC1")
        until((rig.lab / "pid").exists, "the writer")
        time.sleep(3)
        os.kill(int((rig.lab / "pid").read_text()), signal.SIGKILL if CONTROL else signal.SIGTERM)
        (rig.lab / "go").touch()
        job = rig.job("wait", "w/FC1", "--wait", "40s")
        need(job["state"] in ("failed", "interrupted"), f"{job['state']}, with 1 of 2 lines")


main(globals())
