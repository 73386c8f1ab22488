"""A cancelled reagent's worker is forced out of its fleet while the coordinator is off, and is then switched off.
Other workers refuse its key, and name the holder, until an administrator frees it. CONTROL=1 leaves the coordinator on."""

from sites import *

CONTROL = os.environ.get("CONTROL")


def case_the_key_is_refused_and_can_be_freed():
    with Rig() as rig:
        two_instruments(rig), add_local_user(rig, "carl")
        rig.cli("worker", "pause", "--dir", "seq")
        job = rig.job("submit", "seq", *FC1, user="carl")["job"]
        CONTROL or rig.kill("hub")
        rig.job("cancel", job, "--wait", "60s" if CONTROL else "3s", user="carl")
        until(lambda: not rig.job("worker", "status", "--dir", "seq")["queued"], "the cancel")
        leave_the_fleet(rig, "--force")
        said = rig.job("wait", job, "--wait", "30s", user="carl")
        rig.kill("seq")
        CONTROL or rig.start_worker("hub")
        need((said["state"], said["started"]) == ("cancelled", False), f"the job is {said}")
        if not CONTROL:
            refusal = rig.job("run", "seq2", *FC1[:-1], "90s", user="bob")
            need(refusal["state"] == "conflict" and refusal["claimed_by"], f"another worker gives {refusal}")
            need(not rig.starts()["FC1"], "the refused job ran")
            rig.cli("fleet", "free", "FC1")
        rig.cli("run", "seq2", *FC1[:-1], "90s", user="bob")
        started_once(rig)


main(globals())
