"""Ada joins, and the relay's host hides that and the coordinator. After the recovery, Eve gives Ada's invitation to `join`.
CONTROL=1 lets Alice see that Ada has joined."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_only_ada_gets_in():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        fleet_with_a_hub(rig)
        invitation = rig.cli("fleet", "invite", "ada").stdout.strip()
        rig.cli("fleet", "status", "--wait", "60s"), rig.kill("seq")
        with hidden_afterwards(rig, volume, TRIGGER):
            rig.cli("fleet", "coordinator", "--wait", "60s")
            rig.cli("join", invitation, user="ada")
            TRIGGER or rig.cli("fleet", "status")
            rig.kill("hub")
        rig.start_worker("seq")
        rig.cli("run", "seq", "spend", "tag=warm")
        rig.cli("fleet", "coordinator", "seq", "--recover")
        rig.cli("join", invitation, user="eve", ok=False)
        rig.cli("run", "seq", "spend", "tag=eve", "--wait", "20s", user="eve", ok=False)
        need(not rig.starts()["eve"], "the second user of an invitation started a job")
        rig.start_worker("hub")
        rig.cli("fleet", "coordinator", "--wait", "60s")
        rig.cli("run", "seq", *FC1, user="ada")


main(globals())
