"""The nodes' clocks are 4 minutes slow, and are put right. A reagent that is sent afterwards keeps its key.

The worker sees just what it would if its own fast clock had stood still, so it holds the job for its user's word.
"""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # They stay slow.


def case_a_fresh_request_with_a_short_ttl():
    rig = Rig(relays=3)
    fake, set_nodes_clocks = wall_clock(rig, "-240")
    spawn = rig.spawn
    rig.spawn = lambda name, *args, env=None: spawn(name, *args, env=fake if "relay" in name else env)
    with rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        set_nodes_clocks("-240" if CONTROL else "+0")
        sent = rig.job("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--ttl", "2m")
        # Longer than the 30 s after which it used to be cancelled.
        first = rig.job("wait", "w/FC1", "--wait", "40s")
        if first.get("suspended"):
            need(not rig.starts()["FC1"] and "release" in first["waiting"], f"it is held as {first}")
            rig.cli("release", sent["job"])
            first = rig.job("wait", "w/FC1", "--wait", "60s")
        elif first["state"] == "refused":  # The worker heard of the new time before it read the request.
            first = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "60s")
        need(
            first["state"] == "succeeded" and rig.starts()["FC1"] == 1,
            f"a request with --ttl 2m is {first['state']}: {first['note']}",
        )


main(globals())
