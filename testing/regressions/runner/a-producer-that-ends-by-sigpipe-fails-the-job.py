"""The task takes the lines that it wants from a producer, which ends by SIGPIPE at its next write. CONTROL=1: that is within 5 s."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def succeeds(script, lines, producer):
    with Rig() as rig:
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("sample", script, more=f"daemons = [{producer!r}]")
        )
        job = rig.job("run", "w", "sample", "--out", "got")
        need(len((rig.dir / "got/first").read_text().splitlines()) == lines, "the result is not whole")
        need(
            job["state"] == "succeeded", f"the result is whole, but the job {job['state']}: {job.get('note')}"
        )


def case_a_process_substitution():
    succeeds(f"head -n 3 < <(vmstat -n {2 if CONTROL else 8}) > first", 3, "vmstat")


def case_a_pipeline_in_the_background():
    lines = 5 if CONTROL else 40
    succeeds(f"for i in $(seq 100); do echo $i; sleep 0.2; done | head -n {lines} > first &", lines, "bash")


main(globals())
