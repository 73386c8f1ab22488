"""FC1 was cancelled for a typo, and its replacement is cancelled too, before the worker has accepted it."""

from two_homes import *

REPLACE = ("w", *FC1, "--replace")


def need_no_start(rig):
    rig.cli("run", "w", "reagent", "tag=last", "--key", "last", "--wait", "60s")
    need(not rig.starts()["FC1"], "FC1 ran against its cancel")


def repeat_after_expiry(rig):
    stop(rig)
    job = rig.job("submit", *REPLACE, "--ttl", "1s", "--wait", "2s")["job"]
    rig.cli("cancel", job, "--wait", "1s", ok=False)
    start(rig)
    need(rig.job("wait", job, "--wait", "60s")["state"] == "refused", "set-up: it has not expired")
    rig.cli("run", *REPLACE, "--wait", "20s", ok=False)
    need_no_start(rig)
    rig.cli("run", *REPLACE, "--again", "--wait", "60s")
    need_one_start(rig)


def case_it_has_expired_and_its_command_is_repeated():
    with Rig() as rig:
        cancel_a_typo(rig), repeat_after_expiry(rig)


def case_the_same_when_it_asks_for_the_first_jobs_work():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        rig.cli("submit", "w", *FC1), rig.cli("cancel", "w/FC1", ok=False)
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        repeat_after_expiry(rig)


def case_it_was_left_and_another_home_leaves_a_cancel_of_its_key():
    with Rig() as rig:
        cancel_a_typo(rig), second_machine(rig, "desktop"), stop(rig)
        rig.cli("submit", *REPLACE, "--leave")
        said = rig.job("cancel", "w/FC1", "--leave", "--wait", "20s", user="desktop")
        need(said["cancel_left"], f"set-up: {said}")
        start(rig), need_no_start(rig)


main(globals())
