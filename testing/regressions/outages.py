"""A fleet with a worker that is off, while one node is down and another reboots."""

from chores import *


def a_fleet_with_an_absent_worker(rig):
    rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "w"), add_fleet_worker(rig, "away")
    rig.folders.update({name: rig.dir / name for name in ("hub", "w", "away")})
    rig.cli("fleet", "coordinator", "--wait", "30s")
    for name in "w", "away":
        until(lambda name=name: rig.cli("tasks", name, ok=False).returncode == 0, "the worker to join")
        rig.cli("run", name, "reagent", f"tag=warm-{name}", "--key", f"warm-{name}")
    rig.off("away")


def hub(rig):
    return rig.job("worker", "status", "--dir", rig.folders["hub"])


def one_down_and_one_rebooted(rig):
    down, rebooted, _ = (rig.urls.index(mirror["seat"]) for mirror in hub(rig)["journal"]["mirrors"])
    rig.off(f"relay{down}")
    rig.off(f"relay{rebooted}", reboot=not CONTROL), rig.start_relay(rebooted)
    return down


def check_after_the_nodes_return(rig, down):
    rig.start_relay(down)
    until(lambda: is_all_clear(rig), "the all-clear", 90)
    job = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "40s")
    need(
        job["state"] == "succeeded",
        f"no disk was touched and every node is back, but the reagent is {job['state']}: {str(job['waiting'])[:90]!r}; "
        f"the hub has {len(hub(rig)['pauses'])} pause for its owner",
    )
