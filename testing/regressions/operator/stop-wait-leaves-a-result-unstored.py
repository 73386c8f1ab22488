"""A planned move, with no fault: `worker stop --wait`, and then `worker recover` on the new machine. With CONTROL=1 the owner also
waits for the job's outcome before stopping."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_job_that_was_awaited_keeps_its_result():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli(
            "submit",
            "w",
            "reagent",
            "tag=FC1",
            "seconds=2",
            f"bytes={os.environ.get('BYTES', 50_000_000)}",
            "--key",
            "FC1",
        )
        until(lambda: rig.starts()["FC1"], "the start")
        CONTROL and rig.cli("wait", "w/FC1")
        said = rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "w").stderr.strip()
        rig.cli("worker", "recover", "--dir", rig.dir / "new", "w")
        rig.start_worker("new")
        job = rig.job("wait", "w/FC1", "--out", "out", "--wait", "60s")
        need(rig.intact("FC1", "out"), f"after {said!r}, the job is {job['state']}: {job['note']}")


main(globals())
