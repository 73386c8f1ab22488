"""A second node is added to a relay of one. Both workers stay on, and nothing fails. Then one is sent a reagent. It depends on
a race, so it tries up to 12 relays. CONTROL=1 first sends the other worker a reagent too."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_reagents_go_on_while_every_worker_is_on():
    for attempt in range(12):
        with Machines() as rig:
            two_instruments(rig)
            rig.ports.append(free_port()), rig.urls.append(f"ws://127.0.0.1:{rig.ports[1]}")
            rig.start_relay(1)
            until(
                lambda: all("has a vote" in (rig.dir / f"relay{it}.err").read_text() for it in (0, 1)),
                "the cluster",
            )
            CONTROL and rig.cli("submit", "seq", "reagent", "tag=FC2", "--key", "FC2")
            job = rig.job("run", "seq2", *FC1[:-1], os.environ.get("PATIENCE", "40s"))
            need(rig.processes["seq"].poll() is None, "set-up: seq has stopped")
            need(job["state"] == "succeeded", f"attempt {attempt + 1}: with seq on, FC1 is {job['waiting']}")


main(globals())
