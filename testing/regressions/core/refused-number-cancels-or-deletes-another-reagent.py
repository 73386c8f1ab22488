"""Reagent 40 runs. `40.000` is refused, as it may be 40,000. Its user cancels `40.000`. CONTROL=1: it is 41 that runs."""

from steps import *

KEY = "41" if os.environ.get("CONTROL") == "1" else "40"


def other_reagent_survives(user):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        first = rig.job("submit", "w", "reagent", "tag=a", "seconds=8", "--key", KEY)
        until(lambda: rig.starts()["a"], "the run")
        refused = rig.job("submit", "w", "reagent", "tag=b", "--key", "40.000", **user)
        need(refused.get("job") != first["job"] and refused["rc"], f"set-up: {refused}")
        rig.job("cancel", "w/40.000", **user)
        job = rig.job("wait", first["job"])
        need(
            job["state"] == "succeeded",
            f"`40.000` was {refused.get('state')} ({refused.get('note') or refused.get('error')}), and its cancel left {KEY} {job['state']}, started: {job['started']}",
        )


def case_on_the_same_machine():
    other_reagent_survives({})


def case_on_a_second_machine():
    other_reagent_survives({"user": "laptop"})


def case_a_delete_spares_the_other_result():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        first = rig.job("submit", "w", "reagent", "tag=a", "bytes=300000", "--key", KEY)
        rig.job("wait", first["job"])
        need(rig.job("submit", "w", "reagent", "tag=b", "--key", "40.000")["state"] == "refused", "set-up")
        rig.job("delete", "w/40.000")
        job = rig.job("fetch", first["job"], "--out", "a")
        need(rig.intact("a", "a"), f"the uncollected result of {KEY} is gone: {job.get('error')}")


main(globals())
