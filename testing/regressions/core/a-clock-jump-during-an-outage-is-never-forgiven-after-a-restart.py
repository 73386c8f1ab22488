"""A jump of the clock that is taken back expires no left job, even if it came during an outage and the worker then restarted."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_the_worker_is_switched_off_before_the_relay_is_back():
    with Rig(relays=3) as rig:
        env, set_clock = wall_clock(rig, "+0")
        rig.add_worker("w", rig.add_user(), env=env)
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0")

        def journal():
            return rig.job("worker", "status", "--dir", rig.folders["w"])["journal"]

        for node in range(3):
            rig.kill(f"relay{node}")
        until(lambda: all(it["state"] == "unreachable" for it in journal()["mirrors"]), "the outage")
        for offset in "+0" if CONTROL else "+30d", "+0":
            set_clock(offset)
            time.sleep(2)  # The worker saves its clock within a second or so.
            journal()
        stop(rig)
        for node in range(3):
            rig.start_relay(node)

        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        start(rig)
        job = rig.job("wait", "w/FC1", "--wait", "20s")
        need(
            job["state"] == "succeeded",
            f"left for 7 days, and read 1 s later with every clock right, it is {job['state']}: {job['note']}",
        )


main(globals())
