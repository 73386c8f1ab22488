"""A detached writer gets SIGTERM from outside while its task runs. The control sends SIGKILL."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_job_whose_writer_was_killed_is_no_success():
    with Rig() as rig:
        writer = f"echo $$ > {rig.lab}/pid; for i in $(seq 100); do echo $i; sleep 0.1; done > reads.txt"
        script = f"(sh -c '{writer}' &); sleep 8"
        more = 'require_key = true\noutputs = ["reads.txt"]'
        rig.add_worker("w", rig.add_user(), tasks=shell_task("sequence", script, more=more))
        rig.cli("submit", "w", "sequence", "--key", "FC1")
        until((rig.lab / "pid").exists, "the writer")
        time.sleep(3)
        os.kill(int((rig.lab / "pid").read_text()), signal.SIGKILL if CONTROL else signal.SIGTERM)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "40s")
        lines = len((rig.dir / "got/reads.txt").read_text().split())
        need(job["state"] in ("failed", "interrupted"), f"{job['state']}, with {lines} of 100 lines")


main(globals())
