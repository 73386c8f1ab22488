from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_released_step_runs_after_its_user_is_replaced():
    """Ada loses her laptop while a pipeline waits. Her new identity releases the step."""
    with Rig() as rig:
        alice = rig.add_user()
        rig.add_worker(
            "w",
            alice,
            tasks=shell_task(
                "make", f"until [ -e {rig.lab}/go ]; do sleep 0.1; done; echo reads > reads.txt"
            ),
        )
        rig.add_worker("v", alice, tasks=shell_task("use", 'cat "$1"', "reads", more="require_key = true"))
        rig.cli("tasks", "w"), rig.cli("tasks", "v")
        rig.add_colleague("ada", "w"), rig.add_colleague("ada", "v")
        source = rig.job("submit", "w", "make", "--key", "S", user="ada")["job"]
        rig.cli("submit", "v", "use", f"reads=sealrun://w/{source}/reads.txt", "--key", "FC1", user="ada")
        time.sleep(2)
        home = "new" if TRIGGER else "ada"
        if TRIGGER:
            address = rig.add_user("new")
            for worker in "vw":
                rig.cli("worker", "allow", "--dir", rig.folders[worker], "ada", address, "--replace")
                rig.cli("add", worker, rig.addresses[worker], user="new")
            rig.cli("release", "v/FC1", user="new", ok=False)
        (rig.lab / "go").touch()
        end = rig.job("wait", "v/FC1", "--wait", "60s", user=home)
        need(
            end.get("state") == "succeeded",
            f"the step is {end.get('state')}, started: {end.get('started')}: {end.get('note') or end.get('waiting')}",
        )


main(globals())
