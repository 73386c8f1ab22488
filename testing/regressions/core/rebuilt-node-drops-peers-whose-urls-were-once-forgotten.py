#!/usr/bin/env python3
"""Nodes 1 and 2 were once replaced: `relay forget`, and later a new machine under the same URL. Some time after, the site loses power and
node 0's disk dies. It is rebuilt by the guide, with the backup of rules/policy, and is up before the other two."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def state(rig, index):
    return json.loads(rig.cli("relay", "status", "--dir", rig.dir / f"relay{index}", "--json").stdout)


def settled(rig):
    until(
        lambda: all(state(rig, i)["all_clear"] and len(state(rig, i)["peers"]) == 2 for i in range(3)),
        "the nodes",
        60,
    )


def replace_two_machines(rig):
    """The control replaces them too, but without `relay forget`."""
    rig.add_user()
    rig.cli(
        "relay", "block", "--dir", rig.dir / "relay0", rig.add_user("nuisance")
    )  # So that there are rules to back up.
    for index in (1, 2):
        settled(rig)
        rig.kill(f"relay{index}")
        shutil.rmtree(rig.dir / f"relay{index}")
        time.sleep(2)
        if not CONTROL:
            rig.cli("relay", "forget", "--dir", rig.dir / "relay0", rig.urls[index])
        rig.start_relay(index)
    settled(rig)


def node_0_is_rebuilt_first(rig):
    policy = (rig.dir / "relay0/rules/policy").read_bytes()
    for index in range(3):
        rig.kill(f"relay{index}")
    shutil.rmtree(rig.dir / "relay0")
    (rig.dir / "relay0").mkdir(mode=0o700)
    (rig.dir / "relay0/rules").mkdir(mode=0o700)
    (rig.dir / "relay0/rules/policy").write_bytes(policy)
    rig.start_relay(0)  # With a --peer for each of the others.
    time.sleep(2)


def case_a_fleets_key_runs_once():
    with Rig(relays=3) as rig:
        replace_two_machines(rig)
        fleet(rig)
        add_fleet_worker(rig, "new")
        invite(rig, "bob")
        rig.cli("fleet", "status", "--wait", "20s")
        rig.cli("run", "seq", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        rig.cli("tasks", "new", user="bob")
        rig.kill("seq")  # Switched off for the night.
        node_0_is_rebuilt_first(rig)
        peers = len(state(rig, 0)["peers"])
        rig.job("run", "new", "reagent", "tag=FC1", "--key", "FC1", "--wait", "15s", user="bob")
        rig.start_relay(1), rig.start_relay(2)
        second = rig.job("wait", "new/FC1", "--wait", "60s", user="bob")
        need(
            rig.starts()["FC1"] == 1,
            f"FC1 started {rig.starts()['FC1']} times (the second {second['state']}); the rebuilt node listed {peers} peers",
        )
        return second["state"]


def case_an_intact_workers_queue_runs():
    with Rig(relays=3) as rig:
        replace_two_machines(rig)
        rig.add_worker("w", rig.cli("address").stdout.strip())
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1")
        stop(rig)
        node_0_is_rebuilt_first(rig)
        rig.start_worker("w")
        time.sleep(10)
        rig.start_relay(1), rig.start_relay(2)
        until(
            lambda: rig.cli("worker", "resume", "--dir", rig.folders["w"], ok=False).returncode == 0,
            "the worker",
            60,
        )
        job = rig.job("wait", "w/FC1", "--wait", "60s")
        need(
            job["state"] == "succeeded",
            f"the worker and two of its mirrors are intact, but its queued job is {job['state']}: {job['note']}",
        )


main(globals())
