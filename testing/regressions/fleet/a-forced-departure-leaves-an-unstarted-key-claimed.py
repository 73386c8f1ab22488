"""A reagent is cancelled while the coordinator is off, and its worker is forced out of the fleet. CONTROL=1 leaves the coordinator on."""

from sites import *

CONTROL = os.environ.get("CONTROL")


def case_it_never_will_frees_the_key():
    with Rig() as rig:
        two_instruments(rig), add_local_user(rig, "carl")
        rig.cli("worker", "pause", "--dir", "seq")
        job = rig.job("submit", "seq", *FC1, user="carl")["job"]
        CONTROL or rig.kill("hub")
        rig.job("cancel", job, "--wait", "3s", user="carl")
        leave_the_fleet(rig, "--force")
        CONTROL or rig.start_worker("hub")
        said = rig.job("wait", job, "--wait", "30s", user="carl")
        need(
            said["started"] is False and said["key_scope"] == "worker", f"set-up: the job is {said['state']}"
        )
        until(lambda: rig.job("run", "seq2", *FC1, user="bob")["state"] == "succeeded", "the key to be free")
        started_once(rig)


main(globals())
