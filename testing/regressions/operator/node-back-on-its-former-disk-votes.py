"""The host moves a node's folder to another disk, mounted at another path, and changes `--dir`. The new disk dies, so the host
points `--dir` at the former folder again. Meanwhile the other two nodes are down in turn. CONTROL=1 empties the former folder."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def is_level(rig, folders):
    def worker(name):
        done = rig.cli("worker", "status", "--dir", rig.dir / name, "--json", ok=False)
        rows = json.loads(done.stdout)["journal"]["mirrors"] if done.returncode == 0 else []
        return [(row["role"], row["state"], row["lag"]) for row in rows] == [("member", "answering", 0)] * 3

    node = lambda it: json.loads(rig.cli("relay", "status", "--dir", rig.dir / it, "--json").stdout)[
        "all_clear"
    ]
    return all(map(worker, ("first", "second"))) and all(map(node, folders))


def case_a_node_on_its_former_disk_catches_up_before_it_votes():
    with Rig(relays=3) as rig:
        rig.add_user()
        found_with_a_hub(rig)
        for name in ("first", "second"):
            add_fleet_worker(rig, name)
        invite(rig, "bob")
        until(lambda: is_level(rig, ["relay0", "relay1", "relay2"]), "level")

        rig.kill("relay2")
        subprocess.run(["cp", "-a", rig.dir / "relay2", rig.dir / "bigger"], check=True)
        peers = [word for url in rig.urls[:2] for word in ("--peer", url)]
        rig.spawn(
            "relay2", "relay", "--listen", f"127.0.0.1:{rig.ports[2]}", "--dir", rig.dir / "bigger", *peers
        )
        time.sleep(4)
        until(lambda: is_level(rig, ["relay0", "relay1", "bigger"]), "level on the new disk", 90)

        rig.kill("second")  # Switched off, so that its own journal shows nothing of the node's past.
        rig.kill("relay1")
        rig.cli("run", "first", "reagent", "tag=FC1", "--key", "FC1", "--wait", "60s")

        for name in ("first", "relay0", "relay2"):
            rig.kill(name)
        shutil.rmtree(rig.dir / "bigger")
        CONTROL and shutil.rmtree(rig.dir / "relay2")
        rig.start_relay(2)
        rig.start_relay(1)
        rig.start_worker("second")
        rig.job("run", "second", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s", user="bob")
        rig.start_relay(0)
        again = rig.job("run", "second", "reagent", "tag=FC1", "--key", "FC1", "--wait", "60s", user="bob")
        need(
            rig.starts()["FC1"] == 1,
            f"the fleet's key ran {rig.starts()['FC1']} times; the second job is {again['state']}",
        )
        need(again["state"] == "conflict", f"the second job is {again['state']}")


main(globals())
