"""A keyed request is saved during an outage and never sent. Its command is repeated ten days later."""

from rig import *
from steps import fake_clock, pass_days, second_machine

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_repeat_gives_the_job_that_has_the_key_after_any_time():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), env=fake_clock(rig))
        second_machine(rig)
        command = ["run", "w", "reagent", "tag=S1", "--key", "FC1"]
        rig.kill("relay0")
        need(rig.job(*command, "--wait", "1s")["state"] == "pending", "the request was not saved")
        rig.start_relay(0)
        rig.cli("run", "w", "spend", "tag=other", user="laptop")
        pass_days(rig, 2 if CONTROL else 10)
        tries = [rig.job(*command)["state"] for _ in range(3)]
        ran = rig.job(*command, user="laptop")
        need(ran["state"] == "succeeded" and rig.starts()["S1"] == 1, "it did not run once")
        job = rig.job(*command)
        need(
            job["job"] == ran["job"],
            f"three repeats gave {tries}; after another machine had run it, a repeat still gave {job['state']} (exit {job['rc']})",
        )
        return tries


main(globals())
