"""A node starts while its data volume is not mounted, and so serves for a while from an empty folder. The host then mounts the volume
and restarts it. Nothing is copied or restored. Meanwhile the other two nodes are down in turn."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def is_level(rig):
    def worker(name):
        done = rig.cli("worker", "status", "--dir", rig.dir / name, "--json", ok=False)
        rows = json.loads(done.stdout)["journal"]["mirrors"] if done.returncode == 0 else []
        return [(row["role"], row["state"], row["lag"]) for row in rows] == [("member", "answering", 0)] * 3

    node = lambda index: json.loads(
        rig.cli("relay", "status", "--dir", rig.dir / f"relay{index}", "--json").stdout
    )["all_clear"]
    return all(map(worker, ("first", "second"))) and all(map(node, range(3)))


def case_a_mirror_that_was_replaced_has_no_vote_when_it_returns():
    with Rig(relays=3) as rig:
        rig.add_user()
        rig.cli("fleet", "init", "core")
        for name in ("first", "second"):
            add_fleet_worker(rig, name)
        invite(rig, "bob")
        until(lambda: is_level(rig), "level")
        own = []  # The second worker has mirrors of its own, so that only its claims need the relay's.
        for name in ("m0", "m1", "m2"):
            rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
            until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "a mirror's address")
            own.append((rig.dir / f"{name}.out").read_text().split()[0])
        rig.cli(
            "worker",
            "mirrors",
            "--dir",
            rig.dir / "second",
            *[word for address in own for word in ("--use", address)],
        )
        time.sleep(3)
        until(lambda: is_level(rig), "level")

        folder, volume = rig.dir / "relay2", rig.dir / "volume"
        rig.kill("relay2")
        folder.rename(volume)
        rig.start_relay(2)
        time.sleep(4)
        until(lambda: is_level(rig), "level on the empty folder", 90)

        rig.kill("relay1")
        rig.cli("run", "first", "reagent", "tag=FC1", "--key", "FC1", "--wait", "60s")

        rig.kill("relay0")
        rig.kill("relay2")
        shutil.rmtree(folder)
        CONTROL or volume.rename(folder)
        rig.start_relay(2)
        rig.start_relay(1)
        rig.job("run", "second", "reagent", "tag=FC1", "--key", "FC1", "--wait", "30s", user="bob")
        rig.start_relay(0)
        again = rig.job("run", "second", "reagent", "tag=FC1", "--key", "FC1", "--wait", "60s", user="bob")
        need(
            rig.starts()["FC1"] == 1,
            f"the fleet's key ran {rig.starts()['FC1']} times; the second job is {again['state']}",
        )
        return again["state"]


main(globals())
