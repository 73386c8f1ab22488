from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_step_whose_permit_could_be_a_thiefs_waits_a_week_and_then_ends():
    """The step was sent from a second machine, to a worker that the first does not know."""
    with Rig() as rig:
        alice = rig.add_user()
        rig.add_worker("w", alice, tasks=shell_task("make", "echo reads > reads.txt"))
        clock = fake_clock(rig)
        rig.add_worker("v", alice, tasks=shell_task("use", 'cat "$1"', "reads"))
        source = rig.job("run", "w", "make", "--key", "S")["job"]
        second_machine(rig)
        rig.cli("add", "v", rig.addresses["v"], user="laptop")
        rig.cli("status", "w/S", user="laptop")
        rig.cli("remove", "v")
        time.sleep(1)
        rig.kill("w")
        step = rig.job(
            "submit", "v", "use", f"reads=sealrun://w/{source}/reads.txt", "--wait", "40s", user="laptop"
        )
        need(step.get("state") == "accepted", f"set-up: {step}")
        rig.kill("v")
        rig.kill("relay0"), rig.start_relay(0)
        rig.start_worker("w", env=clock)
        rig.cli("run", "w", "make")
        if TRIGGER:
            rig.cli("rotate-key")
        rig.start_worker("v")
        end = rig.job("wait", step["job"], "--wait", "10s" if TRIGGER else "60s", user="laptop")
        if not TRIGGER:
            return need(end["state"] == "succeeded", f"the step is {end['state']}")
        need(end["state"] == "accepted" and "sealrun release" in end["waiting"], f"at first: {end}")
        set_clock(rig, "+6d")
        end = rig.job("wait", step["job"], "--wait", "40s", user="laptop")
        need(end["state"] == "accepted", f"after 6 days: {end}")
        set_clock(rig, "+8d")
        end = rig.job("wait", step["job"], "--wait", "60s", user="laptop")
        need((end["state"], end["started"]) == ("failed", False), f"after 8 days: {end}")


main(globals())
