from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_request_that_has_expired_stays_expired_when_the_clock_steps_back():
    """The worker runs until well past the deadline. It is then restarted with its clock 5 minutes slow."""
    with Rig(relays=3) as rig:
        env, set_clock = wall_clock(rig, "+0")
        rig.add_worker("w", far_user(rig), env=env)
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")

        def restart():
            rig.start_worker("w", env)
            until(
                lambda: "leading" in rig.cli("worker", "status", "--dir", rig.folders["w"], ok=False).stdout,
                "the worker",
            )

        stop(rig)
        began = time.monotonic()
        job = rig.job("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--ttl", "25s", "--wait", "12s")
        need(job.get("state") == "pending", f"set-up: {job}")
        for index in range(3):  # The nodes drop what they held for the worker.
            rig.kill(f"relay{index}")
        for index in range(3):
            rig.start_relay(index)
        restart()
        time.sleep(began + 55 - time.monotonic())
        rig.cli("tasks", "w")
        need(not rig.starts()["FC1"], "set-up: the request arrived in time")
        stop(rig)
        if TRIGGER:
            set_clock("-5m")
        restart()
        now = time.strftime("%H:%M:%S", time.gmtime())
        late = rig.job("wait", job["job"], "--wait", "20s")
        need(
            not rig.starts()["FC1"],
            f"it could start until {job['may_start_until']}, was sent at {now}, and is {late['state']}",
        )


main(globals())
