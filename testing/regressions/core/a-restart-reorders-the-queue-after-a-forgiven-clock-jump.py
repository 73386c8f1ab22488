"""A user's jobs start in the order accepted, also across a restart of a worker whose clock was once wrong."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_left_job_joins_a_queue():
    with Rig(relays=3) as rig:
        env, set_clock = wall_clock(rig, "+0")
        rig.add_worker("w", rig.add_user(), env=env)
        at = ("--dir", rig.folders["w"])
        second_machine(rig)
        rig.cli("run", "w", "spend", "tag=warm", user="laptop")
        for offset in "+0" if CONTROL else "+365d", "+0":
            set_clock(offset)
            rig.cli("worker", "status", *at)
        rig.cli("worker", "pause", *at)
        rig.cli("submit", "w", "reagent", "tag=first", "--key", "first")
        stop(rig)
        rig.cli("submit", "w", "reagent", "tag=second", "--key", "second", "--leave", user="laptop")
        start(rig)
        until(lambda: rig.job("status", "w/second", user="laptop")["state"] == "accepted", "its receipt")
        stop(rig), start(rig)
        rig.cli("worker", "resume", *at)
        until(lambda: len(rig.starts()) == 3, "both starts")
        order = list(rig.starts())[1:]
        need(order == ["first", "second"], f"the instrument ran them in the order {order}")


main(globals())
