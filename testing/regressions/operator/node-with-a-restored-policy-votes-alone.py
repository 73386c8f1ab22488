#!/usr/bin/env python3
"""Long ago two nodes were forgotten, one at a time, and new ones took their URLs. Now the third node's disk is replaced. It gets its
backup of `rules/policy`, and every `--peer`. The other two nodes are intact, but paused when it starts."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
PAUSE = os.environ.get("PAUSE", "1") == "1"


def is_level(rig):
    def worker(name):
        done = rig.cli("worker", "status", "--dir", rig.dir / name, "--json", ok=False)
        rows = json.loads(done.stdout)["journal"]["mirrors"] if done.returncode == 0 else []
        return [(row["role"], row["state"], row["lag"]) for row in rows] == [("member", "answering", 0)] * 3

    node = lambda index: json.loads(
        rig.cli("relay", "status", "--dir", rig.dir / f"relay{index}", "--json").stdout
    )["all_clear"]
    return all(map(worker, ("first", "second"))) and all(map(node, range(3)))


def case_an_empty_node_has_no_vote_until_it_has_heard_from_the_others():
    with Rig(relays=3) as rig:
        rig.add_user(
            urls=rig.urls[:1]
        )  # Everybody dials node 0, as behind a balancer that finds only it ready.
        found_with_a_hub(rig)
        for name in ("first", "second"):
            add_fleet_worker(rig, name)
        invite(rig, "bob")
        until(lambda: is_level(rig), "level")
        for index in (1, 2):
            rig.kill(f"relay{index}")
            shutil.rmtree(rig.dir / f"relay{index}")
            if not CONTROL:
                rig.cli("relay", "forget", "--dir", rig.dir / "relay0", rig.urls[index])
            time.sleep(2)
            rig.start_relay(index)
            time.sleep(4)
            until(lambda: is_level(rig), "level again", 90)
        rig.cli("run", "first", "reagent", "tag=FC1", "--key", "FC1")
        rig.cli("run", "second", "spend", "tag=other", user="bob")
        stopped = rig.processes.pop("first")
        stopped.terminate()
        stopped.wait()

        rig.kill("relay0")
        policy = rig.dir / "relay0/rules/policy"
        saved = policy.read_bytes() if policy.exists() else None
        shutil.rmtree(rig.dir / "relay0")
        policy.parent.mkdir(parents=True, mode=0o700)
        saved and policy.write_bytes(saved)
        others = [rig.processes[f"relay{index}"] for index in (1, 2)] if PAUSE else time.sleep(20) or []
        [node.send_signal(signal.SIGSTOP) for node in others]
        rig.start_relay(0)
        rig.job("run", "second", "reagent", "tag=FC1", "--key", "FC1", "--wait", "30s", user="bob")
        [node.send_signal(signal.SIGCONT) for node in others]
        again = rig.job("run", "second", "reagent", "tag=FC1", "--key", "FC1", "--wait", "40s", user="bob")
        need(
            rig.starts()["FC1"] == 1,
            f"the fleet's key ran {rig.starts()['FC1']} times; the second job is {again['state']}",
        )
        need(again["state"] == "conflict", f"the second job is {again['state']}")


main(globals())
