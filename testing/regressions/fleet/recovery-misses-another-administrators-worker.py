"""The relay's host hides a worker that Alice enrolled. Bob recovers the coordinator without its old host, which has no tasks.
CONTROL=1 hides nothing."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_only_the_keys_of_a_worker_that_is_given_up_can_run_again():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        fleet_with_a_hub(rig), invite(rig, "bob")
        rig.cli("fleet", "admin", "bob", "--wait", "20s")
        rig.kill("seq")
        with hidden_afterwards(rig, volume, TRIGGER):
            add_fleet_worker(rig, "seq2")
            rig.cli("run", "seq2", *FC1)
            rig.kill("seq2"), rig.kill("hub")
        rig.start_worker("seq")
        rig.cli("run", "seq", "spend", "tag=warm", user="bob")
        rig.cli("fleet", "coordinator", "seq", "--recover", "--without", "hub", user="bob")
        rig.job("run", "seq", *FC1[:-1], "8s", user="bob")
        started_once(rig)


main(globals())
