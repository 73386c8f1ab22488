"""Homes see jobs while they run, and next ask after the worker has dropped them, 9 days later."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def seen_running(rig, watchers, tag, *request):
    job = rig.job("submit", "w", *request, f"tag={tag}", "seconds=6")["job"]
    for home in watchers:
        until(lambda: rig.job("status", job, user=home)["state"] == "running", "the start")
    rig.cli("fetch", job, "--out", tag, user="desk")
    return job


def is_over(said):
    need(
        said["state"] not in ("accepted", "running"), f"exit {said['rc']}, {said['state']}: {said['waiting']}"
    )


def case_each_home_learns_that_it_is_over():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), env=fake_clock(rig))
        for name in ["desk", "laptop", "tablet"]:
            second_machine(rig, name)
        rig.add_colleague("bob")
        second_machine(rig, "bobs-laptop", of="bob")
        homes = ["alice", "bob", "bobs-laptop"]
        keyed = seen_running(rig, homes, "S1", "reagent", "--key", "K", "--reader", "bob")
        keyless = seen_running(rig, ["laptop", "tablet"], "S2", "spend")
        time.sleep(1)
        pass_days(rig, 2 if CONTROL else 9)
        is_over(rig.job("status", keyed))
        is_over(rig.job("wait", "w/K", "--wait", "10s", user="bob"))
        is_over(rig.job("status", keyed, user="bobs-laptop"))
        is_over(rig.job("status", keyless, user="tablet"))
        rig.cli("cancel", keyless, "--wait", "10s", user="laptop", ok=False)
        rig.cli("rotate-key", user="laptop")
        need(rig.starts() == {"S1": 1, "S2": 1}, f"the starts are {dict(rig.starts())}")


main(globals())
