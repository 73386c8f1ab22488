"""Alice replaces Ada's lost identity while the coordinator is off. CONTROL=1 leaves it on."""

from sites import *


def case_a_queue_is_called_suspended_only_if_it_is():
    with Rig() as rig:
        fleet_with_a_hub(rig), invite(rig, "ada")
        rig.cli("fleet", "status", "--wait", "60s"), rig.cli("worker", "pause", "--dir", "seq")
        rig.cli("submit", "seq", "spend", "tag=queued", user="ada")
        if not os.environ.get("CONTROL"):
            rig.kill("hub")
        said = rig.cli("fleet", "invite", "ada", "--replace", ok=False).stderr
        rig.cli("worker", "resume", "--dir", "seq"), rig.cli("run", "seq", "spend", "tag=next", "seconds=2")
        if "queued jobs are suspended" in said:
            need(not rig.starts()["queued"], "a job that was called suspended has started")
        else:
            need("sealrun fleet revoke ada" in said, f"Alice is not told how to stop the old key: {said!r}")


main(globals())
