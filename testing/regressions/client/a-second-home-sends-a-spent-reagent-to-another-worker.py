"""A second home knows two workers that share no fleet, and sends one a key that the other has. CONTROL=1 uses one home."""

from sites import *

HOME = "alice" if os.environ.get("CONTROL") else "laptop"


def two_workers(rig):
    owner = rig.add_user()
    rig.add_worker("w", owner), rig.add_worker("v", owner)
    second_machine(rig)
    rig.cli("add", "v", rig.addresses["v"], user="laptop")


def reagent(key, *more):
    return "reagent", f"tag={key}", "--key", key, *more


def is_stopped(rig, *words, code="other_worker"):
    said = rig.job(*words, user=HOME)
    need(said.get("error", {}).get("code") == code, f"{words} gave {said}, and these started: {rig.starts()}")
    return said["error"]["message"]


def only_new_keys_go(rig, taken):
    for key in taken:
        is_stopped(rig, "run", "v", *reagent(key, "--wait", "30s"))
    rows = [f"v,reagent,{key},{key}" for key in ["new1", taken[-1], "new2"]]
    is_stopped(rig, "batch", rig.sheet(["worker,task,key,tag", *rows]))
    need(not rig.starts()["new1"], "a part of the sheet ran")
    rig.cli("batch", rig.sheet(["worker,task,key,tag", rows[0], rows[-1]]), user=HOME)
    need(set(rig.starts().values()) == {1} and rig.starts()["new2"], f"these started: {rig.starts()}")


def case_the_first_worker_is_on():
    with Rig() as rig:
        two_workers(rig)
        rig.cli("run", "w", *FC1)
        only_new_keys_go(rig, ["FC1", "fc01"])
        rig.kill("v")
        is_stopped(rig, "submit", "v", *FC1, "--leave")


def case_it_is_off_with_a_node_and_has_a_result_a_receipt_and_a_left_job():
    with Rig(relays=3) as rig:
        two_workers(rig)
        rig.cli("run", "w", *FC1)
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        rig.cli("submit", "w", *reagent("FC2"))
        rig.kill("w")
        rig.cli("submit", "w", *reagent("FC3", "--leave"))
        rig.kill("relay2")
        only_new_keys_go(rig, ["FC1", "FC2", "FC3"])


def case_a_colleague_has_spent_it():
    with Rig() as rig:
        two_workers(rig), rig.add_colleague("bob")
        rig.cli("run", "w", *FC1, user=HOME if HOME == "alice" else "bob")
        is_stopped(rig, "run", "v", *FC1)
        rig.kill("w")
        is_stopped(rig, "run", "v", *FC1)


def case_the_first_worker_no_longer_has_the_task():
    with Rig() as rig:
        two_workers(rig)
        rig.cli("run", "w", *FC1)
        change_tasks(rig, rig.counted_tasks(), QC), rig.cli("workers", user=HOME)
        is_stopped(rig, "run", "v", *FC1)
        rig.kill("w")
        only_new_keys_go(rig, ["FC1"])


def case_a_reagent_that_never_started_can_move():
    with Rig() as rig:
        two_workers(rig)
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        rig.cli("submit", "w", *FC1), rig.cli("cancel", "w/FC1", ok=False)
        until(lambda: rig.job("status", "w/FC1", user=HOME).get("started") is False, "the cancel")
        rig.kill("w")
        # Another home may have replaced that job, which only its worker can rule out.
        need("--replace" in is_stopped(rig, "run", "v", *FC1) and not rig.starts(), "it moved unasked")
        start(rig), rig.cli("run", "v", *FC1, user=HOME)
        started_once(rig)


def case_neither_the_worker_nor_its_mirrors_can_say():
    with Rig(relays=3) as rig:
        two_workers(rig)
        rig.cli("run", "w", *FC1)
        for name in ("w", "v", "relay1", "relay2"):
            rig.kill(name)
        why = is_stopped(rig, "submit", "v", *reagent("FC2", "--wait", "30s"), code="unreachable")
        need("sealrun remove w" in why, why)
        need("FC2" not in rig.cli("jobs", user=HOME).stdout, "the request was saved")
        rig.cli("remove", "w", user=HOME)
        said = rig.job("submit", "v", *reagent("FC2", "--wait", "3s"), user=HOME)
        need(said.get("state") == "pending", f"after `remove`, it gave {said}")


main(globals())
