"""The administrator hands out a ticket and an invitation, and runs no fleet command afterwards. FC1 runs on `seq`, which is then
switched off. The relay loses its disks. A new worker joins, and a new user sends it FC1.
With CONTROL=1 the administrator looks at `fleet status` before the loss."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def lose(nodes):
    with Rig(relays=nodes) as rig:
        rig.add_user()
        found_with_a_hub(rig)
        invite(rig, "ada")
        add_fleet_worker(rig, "seq")
        rig.cli("run", "seq", *FC1, user="ada")
        CONTROL and rig.cli("fleet", "status")
        rig.kill("seq")
        for node in range(nodes):
            rig.kill(f"relay{node}"), shutil.rmtree(rig.dir / f"relay{node}")
        for node in range(nodes):
            rig.start_relay(node)
        time.sleep(5)
        rig.cli("fleet", "status", ok=False)
        add_fleet_worker(rig, "seq2"), invite(rig, "bob")
        job = rig.job("run", "seq2", *FC1, user="bob")
        stays_spent(rig)
        return job["waiting"]


def case_the_only_node():
    return lose(1)


def case_all_three_nodes():
    return lose(3)


main(globals())
