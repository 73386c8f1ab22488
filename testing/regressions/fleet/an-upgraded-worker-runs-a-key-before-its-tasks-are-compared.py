"""A fleet's workers differ on `require_key` under 0.5.0, and all are upgraded. It needs SEALRUN_050. CONTROL=1 has them agree."""

import rig as harness
from steps import *

CONTROL = bool(os.environ.get("CONTROL"))
OLD = Path(os.environ.get("SEALRUN_050") or sys.exit(77))


def end(rig, name):
    process = rig.processes.pop(name)
    process.terminate(), process.wait()


def play(coordinator_is_on):
    harness.BINARY = OLD
    with Rig() as rig:
        rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "b"), enrol(rig, "a", "a")
        tasks = rig.counted_tasks()
        with open(rig.dir / "a/worker.toml", "a") as config:
            config.write(tasks if CONTROL else tasks.replace("require_key = true\n", ""))
        rig.start_worker("a")
        for name in "ab":
            until(lambda: rig.cli("tasks", name, ok=False).returncode == 0, f"{name} to join", 60)
        invite(rig, "bob")
        for name in "ab":
            rig.cli(
                "run",
                name,
                "reagent",
                f"tag=first-{name}",
                "--key",
                f"first-{name}",
                "--wait",
                "60s",
                user="bob",
            )
        end(rig, "a")

        # In the guide's order. "A worker that is switched off can wait until it is next used."
        harness.BINARY = BINARY
        end(rig, "relay0"), rig.start_relay(0)
        for name in ("hub", "b"):
            end(rig, name), rig.start_worker(name)
        rig.cli("run", "b", "reagent", "tag=cell", "--key", "FC1", "--wait", "60s")
        job = rig.job("submit", "a", "reagent", "tag=cell", "--key", "FC1", "--leave", user="bob")["job"]
        if not coordinator_is_on:
            end(rig, "hub")
        rig.start_worker("a")
        state = rig.job("wait", job, "--wait", "20s", user="bob")["state"]
        need(
            rig.starts()["cell"] == 1,
            f"every machine runs this release, and FC1 has {state} on a second worker",
        )


def case_the_coordinator_is_on():
    play(True)


def case_the_coordinator_is_off():
    play(False)


main(globals())
