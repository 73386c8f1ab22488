"""A cancel by key that was left stops a waiting request, although the worker boots with a wrong clock that is soon put right."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_boot_with_a_fast_clock():
    with Rig(relays=3) as rig:
        env, set_clock = wall_clock(rig, "+0")
        rig.add_worker("w", rig.add_user(), env=env)
        second_machine(rig)
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0")
        rig.cli("tasks", "w", user="laptop")
        stop(rig)

        asked = rig.job("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "1s")
        need(asked["state"] == "pending", f"set-up: {asked}")
        waiter = rig.spawn("desktop", "wait", "w/FC1", "--wait", "60s")
        cancel = rig.job("cancel", "w/FC1", "--leave", user="laptop")
        need(cancel["cancel_left"], f"set-up: {cancel}")

        set_clock("+0" if CONTROL else "+30d")
        rig.start_worker("w", env)
        # A worker that waits for its clock gives no answer yet.
        answer = rig.job("wait", cancel["job"], "--wait", "8s", user="laptop")
        set_clock("+0")  # The time service has answered.
        waiter.wait()
        job = rig.job("status", "w/FC1")
        need(
            not rig.starts()["FC1"],
            f"the cancel was left seconds before the worker came back. It is {answer['state']} "
            f"({answer['note']}), and the reagent then ran: {job['state']}",
        )


main(globals())
