"""The nodes' clocks are 4 minutes slow, and are put right. A request that is made afterwards runs."""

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
        words = ["run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "60s"]
        first = rig.job(*words, "--ttl", "2m")
        repeat = rig.job(*words)
        need(
            first["state"] == "succeeded",
            f"a request with --ttl 2m is {first['state']}: {first['note']}. Its repeat is {repeat['state']}",
        )


main(globals())
