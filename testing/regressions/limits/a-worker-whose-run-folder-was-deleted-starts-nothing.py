"""Somebody tidies away the run folder of a worker that is idle. CONTROL=1 leaves it."""

from rig import *


def case_the_next_job_starts_without_a_restart():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        if not os.environ.get("CONTROL"):
            shutil.rmtree((rig.dir / "w.jobs").rename(rig.dir / "trash"), ignore_errors=True)
        job = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        need(rig.starts()["FC1"], f"the job has not started: {job['waiting']}")


main(globals())
