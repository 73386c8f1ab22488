"""The relay's host hides Alice's worker, and its coordinator, from the other administrator. He enrols a worker, and follows
the advice to name a coordinator. CONTROL=1 hides nothing."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def bob_enrols_seq2(rig):
    ticket = rig.cli("fleet", "enrol", "seq2", user="bob").stdout.strip()
    rig.cli("worker", "init", "--dir", rig.dir / "seq2", "--fleet", ticket, user="workstation")
    with open(rig.dir / "seq2/worker.toml", "a") as config:
        config.write(rig.counted_tasks())
    rig.start_worker("seq2")
    rig.cli("fleet", "status", "seq2", "--wait", "20s", user="bob")
    rig.cli("run", "seq2", "spend", "tag=warm", user="bob")


def case_a_fleet_has_one_first_coordinator():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        rig.add_user(), rig.cli("fleet", "init", "core"), invite(rig, "bob")
        rig.cli("fleet", "admin", "bob")
        with hidden_afterwards(rig, volume, TRIGGER):
            add_fleet_worker(rig, "seq")
            rig.cli("run", "seq", *FC1)
            TRIGGER and rig.kill("seq")
        bob_enrols_seq2(rig)
        TRIGGER or rig.kill("seq")
        rig.cli("fleet", "coordinator", "seq2", user="bob", ok=False)
        rig.job("run", "seq2", *FC1[:-1], "8s", user="bob")
        started_once(rig)
        rig.cli("fleet", "status", ok=False)
        stays_spent(rig)


main(globals())
