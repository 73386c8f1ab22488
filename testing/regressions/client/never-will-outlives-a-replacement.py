"""A laptop has `w`'s word that FC1 never started there. Another home replaces that job, and FC1 runs. The laptop must not
send FC1 to `spare` on the old word while `w` cannot say more. Neither worker is in a fleet."""

from two_homes import *


def halt(rig, name):
    rig.cli("worker", "stop", "--dir", rig.folders[name])
    rig.processes.pop(name).wait()


def empty_the_relay(rig):
    """It keeps a copy for an absent worker for 30 s, which nothing can call back."""
    rig.kill("relay0"), rig.start_relay(0)


def case_the_request_was_saved_before_its_home_heard_of_the_first_job():
    with Rig() as rig:
        cancel_a_typo(rig), second_machine(rig, "desktop")
        rig.cli("add", "spare", rig.addresses["spare"], user="desktop")
        halt(rig, "spare")
        saved = rig.job("submit", "spare", *FC1, "--wait", "2s", user="desktop")
        need(saved["state"] == "pending", f"set-up: {saved}")
        need(rig.job("status", "w/FC1", user="desktop")["started"] is False, "set-up: no word")
        rig.cli("run", "w", *FC1, "--replace")
        halt(rig, "w"), empty_the_relay(rig), rig.start_worker("spare")
        rig.cli("wait", saved["job"], "--wait", "20s", user="desktop", ok=False)
        need_one_start(rig)


def pauses(rig, name):
    said = rig.cli("worker", "status", "--dir", rig.folders[name], "--json", ok=False).stdout
    return json.loads(said or "{}").get("pauses")


def case_the_first_worker_has_lost_the_replacement_in_a_gap():
    with Rig() as rig:
        cancel_a_typo(rig), stop(rig)
        shutil.copytree(rig.folders["w"], rig.dir / "backup", ignore=shutil.ignore_patterns("*.sock"))
        start(rig), rig.cli("run", "w", *FC1, "--replace"), stop(rig)
        rig.kill("relay0")
        for folder in rig.folders["w"], rig.dir / "relay0/mirror":
            shutil.rmtree(folder)
        (rig.dir / "backup").rename(rig.folders["w"])
        rig.start_relay(0), rig.start_worker("w")
        until(lambda: pauses(rig, "w") and pauses(rig, "spare"), "the pauses after the gap", 90)
        rig.cli("worker", "resume", "--dir", rig.folders["spare"], pauses(rig, "spare")[0]["id"])
        move(rig, "30s")
        need_one_start(rig)


def case_a_reagent_that_has_moved_goes_on_while_its_first_worker_is_off():
    with Rig() as rig:
        cancel_a_typo(rig), halt(rig, "spare")
        saved = rig.job("submit", "spare", *FC1, "--wait", "2s", user=MOVER)
        halt(rig, "w"), empty_the_relay(rig), rig.start_worker("spare")
        rig.cli("wait", saved["job"], "--wait", "60s", user=MOVER)
        need_one_start(rig)


def case_a_replacement_is_not_saved_for_a_reagent_that_another_worker_has_used():
    with Rig() as rig:
        cancel_a_typo(rig), second_machine(rig, "desktop")
        rig.cli("add", "spare", rig.addresses["spare"], user="desktop")
        rig.cli("run", "spare", *FC1, user="desktop")
        said = rig.cli("run", "w", *FC1, "--replace", "--wait", "20s", ok=False).stderr
        need_one_start(rig)
        need("worker spare has a job with this key" in said, said)
        need(not json.loads(rig.cli("jobs", "--open", "--json").stdout), "a request is pending")


main(globals())
