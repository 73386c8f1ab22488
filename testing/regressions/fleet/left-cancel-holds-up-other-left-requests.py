"""A cancel by key and other work are left for a worker, which returns while the coordinator is off. CONTROL=1 leaves that on."""

from mirrors import mirror, use
from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def leave_the_cancel(rig):
    cancel = rig.job("cancel", "seq/FC1", "--leave", user="laptop")
    need(cancel["cancel_left"], f"set-up: {cancel}")
    # A node holds calls for a moment, and would deliver them beside what was left.
    for node in range(len(rig.ports)):
        rig.kill(f"relay{node}"), rig.start_relay(node)


def move_to_a_new_mirror(rig, name):
    rig.folders["w"] = rig.dir / "seq"
    rig.cli("run", "seq", "spend", f"tag={name}")
    use(rig, [mirror(rig, name)])


def case_only_requests_with_its_key_wait_for_a_cancel():
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig), invite(rig, "ada")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", user="ada")
        shutil.copytree(rig.dir / "ada", rig.dir / "laptop")
        rig.kill("seq")
        CONTROL or rig.kill("hub")
        for job in (("tag=FC1", "--key", "FC1"), ("tag=keyed", "--key", "other"), ("tag=plain",)):
            rig.cli("submit", "seq", "spend", *job, "--leave", user="ada")
        leave_the_cancel(rig)
        rig.start_worker("seq")
        until(lambda: rig.starts()["keyed"] and rig.starts()["plain"], "the other left jobs")
        CONTROL or rig.start_worker("hub")
        state = lambda: rig.job("status", "seq/FC1", user="laptop")["state"]
        until(lambda: state() == "cancelled", "the cancel")
        rig.cli("run", "seq", "spend", "tag=last", user="ada")
        need(not rig.starts()["FC1"], "the cancelled job started")


def case_the_mirrors_change_and_the_cancel_outlasts_the_old_ones():
    with Rig() as rig:
        fleet_with_a_hub(rig), invite(rig, "ada")
        move_to_a_new_mirror(rig, "old")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", user="ada")
        shutil.copytree(rig.dir / "ada", rig.dir / "laptop")
        rig.kill("seq")
        CONTROL or rig.kill("hub")
        leave_the_cancel(rig)
        rig.start_worker("seq")
        move_to_a_new_mirror(rig, "new")
        rig.kill("old"), rig.kill("seq"), rig.start_worker("seq")
        rig.cli("run", "seq", "spend", "tag=back", "--wait", "30s", user="ada")
        CONTROL or rig.start_worker("hub")
        job = rig.job("run", "seq", *FC1, user="ada")
        need(job["state"] == "cancelled" and not rig.starts()["FC1"], f"the job is {job['state']}")


main(globals())
