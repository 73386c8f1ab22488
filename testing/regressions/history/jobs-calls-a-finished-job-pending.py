"""`jobs` must not call a finished job pending after the home has repeated its command."""

from steps import *


def case_a_home_that_saw_a_job_end_lists_it_as_ended():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=QC)
        second_machine(rig)
        command = ["run", "w", "reagent", "tag=A", "--key", "FC1"]
        rig.cli(*command)
        need(
            rig.job("fetch", "w/FC1", "--out", "got", user="laptop")["state"] == "succeeded",
            "the fetch failed",
        )
        # Other work, with about 450 KB of small results, so that the outbox begins a new segment.
        for _ in range(0 if os.environ.get("CONTROL") else 5):
            rig.cli("run", "w", "qc", user="laptop")
        need(
            rig.job(*command, user="laptop")["state"] == "succeeded", "the repeat did not give the first job"
        )
        for when in "after the repeat", "after `resume`":
            listed = rig.cli("jobs", "--json", user="laptop")
            states = [
                (job["state"], job["started"]) for job in json.loads(listed.stdout) if job["key"] == "FC1"
            ]
            need(
                states == [("succeeded", True)],
                f"{when}, `jobs` shows FC1 as {states}, and says: {listed.stderr.strip()[-170:]}",
            )
            rig.cli("resume", user="laptop")


main(globals())
