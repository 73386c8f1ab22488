"""Requests are made and cancelled during an outage. Another process of the same home must not then send them to be run."""

import sealrun
from rig import *


def case_a_request_that_was_cancelled_before_it_left_never_runs():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(urls=Line(rig, rtt_s=0.04).urls))
        rig.cli("run", "w", "spend", "tag=first")
        rig.kill("relay0")
        job = rig.job("submit", "w", "reagent", "tag=A", "--key", "A", "--wait", "1s")["job"]
        is_open_before = not os.environ.get("CONTROL")
        notebook = sealrun.Client(rig.dir / "alice") if is_open_before else None
        cancel = rig.job("cancel", "w/A", "--wait", "1s")
        need(cancel["rc"] == 14 and cancel["cancel_requested"], f"the cancel was not saved: {cancel}")
        rig.start_relay(0)
        time.sleep(8)
        need(not rig.starts()["A"], "it ran before the wait")
        with notebook or sealrun.Client(rig.dir / "alice") as client:
            end = client.wait(job, check=False, timeout=60)
        need(
            end.started is False and not rig.starts()["A"],
            f"the cancelled reagent ran {rig.starts()['A']} times, and is {end.state}",
        )


main(globals())
