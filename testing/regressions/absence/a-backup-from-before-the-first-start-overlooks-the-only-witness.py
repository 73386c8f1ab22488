"""A new worker runs FC1. Node 2 goes back to a time before that, and node 1 comes back with an old disk or an empty one.
Once they have their votes, node 0 goes down, and the worker is restored from before its first start.
With CONTROL=1 node 1 keeps its disk."""

from chores import *


def repeat_after(lose_the_disk):
    with RebootRig(relays=3) as rig:
        owner, node = rig.add_user(), rig.dir / "relay1"
        rig.add_worker("earlier", owner), rig.cli("run", "earlier", "spend", "tag=warm"), rig.off("earlier")
        until(lambda: is_all_clear(rig), "the all-clear", 60)
        rig.kill("relay2"), rig.kill("relay1")
        copy_live("cp", "-aT", node, rig.dir / "old")
        copy_live("cp", "-aT", rig.dir / "relay2", rig.dir / "old2")
        rig.start_relay(1), rig.start_relay(2)

        made = rig.cli("worker", "init", "--dir", "w", *rig.relay_flags(None), "--owner", owner)
        rig.folders["w"], rig.addresses["w"] = rig.dir / "w", made.stdout.strip()
        with open(rig.dir / "w/worker.toml", "a") as config:
            config.write(rig.counted_tasks())
        shutil.copytree(rig.dir / "w", rig.dir / "backup")
        start_and_lead(rig, "w"), rig.cli("add", "w", rig.addresses["w"])
        fc1 = "run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "10s"
        rig.cli(*fc1[:-1], "60s"), second_machine(rig), rig.off("w", reboot=True)

        votes = lambda: sum((rig.dir / f"relay{it}.err").read_text().count("has a vote") for it in (1, 2))
        before = votes()
        rig.cut_power("relay1"), rig.cut_power("relay2")
        shutil.rmtree(rig.dir / "relay2"), (rig.dir / "old2").rename(rig.dir / "relay2")
        if not CONTROL:
            shutil.rmtree(node), lose_the_disk(rig.dir / "old", node)
        rig.start_relay(1), rig.start_relay(2)
        until(lambda: votes() >= before + 2, "their votes", 60)
        time.sleep(float(os.environ.get("LATER", 0)))
        rig.kill("relay0")

        until(lambda: remove_the_workers_folders(rig), "the disk to go")
        (rig.dir / "backup").rename(rig.dir / "w")
        rig.start_worker("w")
        # The first may be signed for the earlier epoch.
        for _ in range(2):
            rig.cli(*fc1, user="laptop", ok=False)
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")
        rig.start_relay(0)
        until(lambda: leads(rig, "w"), "the worker, once every node is back", 90)
        rig.cli(*fc1, user="laptop", ok=False)
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")


def case_an_old_disk():
    repeat_after(Path.rename)


def case_an_empty_disk():
    repeat_after(lambda *_: None)


main(globals())
