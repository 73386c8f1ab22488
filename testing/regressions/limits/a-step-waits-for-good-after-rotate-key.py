from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_an_accepted_step_runs_after_its_user_rotates_their_key():
    """The step was sent from a second machine, to a worker that the first does not know."""
    with Rig() as rig:
        alice = rig.add_user()
        rig.add_worker("w", alice, tasks=shell_task("make", "echo reads > reads.txt"))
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
        start(rig)
        if TRIGGER:
            rig.cli("rotate-key")
        rig.start_worker("v")
        end = rig.job("wait", step["job"], "--wait", "60s", user="laptop")
        need(
            end["state"] == "succeeded",
            f"with both workers up for 60 s, the step is {end['state']}: {end.get('waiting') or end.get('note')}",
        )


main(globals())
