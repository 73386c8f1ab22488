"""Half of the nodes are dark, so a fleet's worker that restarts waits. It and the administrator are told which nodes those are."""

from steps import *
from zones import *


def case_both_are_told():
    with PlacedRig(zones="aabc") as rig:
        fleet_with_a_hub(rig), invite(rig, "eve")
        rig.cli("run", "seq", "spend", "tag=before", "--wait", "60s")
        until(
            lambda: rig.job("relay", "status", "--dir", rig.dir / "relay0")["all_clear"], "the all-clear", 60
        )
        rig.kill("relay0"), rig.kill("relay1"), rig.kill("seq"), rig.start_worker("seq")

        def names_both(said):
            return "These nodes are down" in said and all(url in said for url in rig.urls[:2])

        run = ("run", "seq", "spend", "tag=after", "--key", "after", "--wait", "5s")
        until(lambda: names_both(rig.cli(*run, ok=False).stderr), "the job's reason", 90)
        said = rig.cli("fleet", "revoke", "eve", ok=False).stderr
        need(names_both(said), f"`fleet revoke` says {said!r}")


main(globals())
