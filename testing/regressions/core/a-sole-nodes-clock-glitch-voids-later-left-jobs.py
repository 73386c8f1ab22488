"""The only node's clock is a month ahead for under a minute. Once it is right again, nothing is amiss."""

from datetime import datetime

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # The node's clock stays right.


def case_a_glitch_that_is_taken_back():
    rig = Rig()
    fake, set_nodes_clock = wall_clock(rig, "+0")
    spawn = rig.spawn
    rig.spawn = lambda name, *args, env=None: spawn(name, *args, env=fake if name == "relay0" else env)
    with rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0")
        second_machine(rig, "desktop")
        set_nodes_clock("+0" if CONTROL else "+30d")
        words = ["run", "w", "reagent", "tag=D", "seconds=32", "--key", "D", "--wait", "35s"]
        rig.job(*words, user="desktop")
        set_nodes_clock("+0")
        during = rig.job("wait", "w/D", "--wait", "90s", user="desktop")
        rig.cli("run", "w", "spend", "tag=after", "seconds=4", user="desktop")
        export = rig.cli("worker", "export", "--dir", rig.folders["w"], "--json").stdout
        first = next(row for row in json.loads(export) if row["key"] == "FC0")
        stop(rig)
        left = rig.job("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        need(left["rc"] == 0 and left["left_until"], f"set-up: {left}")
        start(rig)
        job = rig.job("wait", left["job"], "--wait", "20s")
        is_today = abs(datetime.fromisoformat(first["accepted_at"]).timestamp() - time.time()) < 3600
        need(
            during["state"] == job["state"] == "succeeded" and is_today,
            f"a reagent sent meanwhile is {during['state']}. "
            f"One left afterwards until {left['left_until']} is {job['state']}. The export says that an earlier one "
            f"was accepted at {first['accepted_at']}, started at {first['started_at']} and ended at {first['ended_at']}",
        )


main(globals())
