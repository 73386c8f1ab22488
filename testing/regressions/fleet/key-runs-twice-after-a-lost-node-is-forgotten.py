"""Node 2 is down while FC1 runs on `seq`, which is then switched off. Nodes 0 and 1 lose their disks. As hosting.md says, the host
starts those that return empty, and forgets the others. A new worker is sent FC1. CONTROL=1 starts both empty, and forgets none."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def lose(gone):
    with Machines(3) as rig:
        fleet_with_a_hub(rig)
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm")
        rig.kill("relay2")
        rig.cli("run", "seq", *FC1)
        rig.kill("seq")
        for index in (0, 1):
            rig.kill(f"relay{index}"), shutil.rmtree(rig.dir / f"relay{index}")
        gone = [] if CONTROL else gone
        urls = [rig.urls[index] for index in gone]
        for index in {0, 1, 2} - set(gone):
            rig.start_relay(index)
        for url in urls:
            rig.cli("relay", "forget", "--dir", rig.dir / "relay2", url, ok=url == urls[-1])
        add_fleet_worker(rig, "seq2"), invite(rig, "bob")
        job = rig.job("run", "seq2", *FC1, user="bob")
        need(job["claimed_by"] == "seq" or re.search(r"\bseq\b", str(job["waiting"])), f"set-up: {job}")
        stays_spent(rig)


def case_one_returns_empty_and_one_is_forgotten():
    lose([1])


def case_both_are_forgotten():
    lose([0, 1])


main(globals())
