"""The institute is at its `--storage`. A worker is then switched off, and a user collects a small keyed result from the mirrors."""

from quotas import *


def case_a_job_that_ends_at_the_quota():
    with Rig() as rig:
        institute(rig)
        rig.cli("submit", "w", "reagent", "tag=FC1", "bytes=2000", "seconds=16", "--key", "FC1")
        reach_the_quota(rig)
        until(lambda: "Succeeded" in (rig.dir / "w.err").read_text(), "the job's end")
        time.sleep(20)
        collect(rig)


main(globals())
