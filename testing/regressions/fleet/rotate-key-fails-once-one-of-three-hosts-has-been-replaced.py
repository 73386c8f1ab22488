"""An administrator replaces one of three hosts, and later changes her key. Every machine is on."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_rotation():
    with Rig() as rig:
        rig.add_user(), found_with_a_hub(rig)
        for name in "abc":
            add_fleet_worker(rig, name)
            until(lambda: rig.cli("tasks", name, ok=False).returncode == 0, f"{name} to join", 60)
        rig.cli("fleet", "coordinator", "hub", "a", "b", "--wait", "90s")
        if not CONTROL:
            rig.cli("fleet", "coordinator", "hub", "a", "c", "--wait", "90s")
            keys = lambda: list(rig.dir.glob("*/pools/*/identity"))
            until(lambda: len(keys()) == 3, "the former coordinator to end", 60)
        for _ in range(2):
            done = rig.cli("rotate-key", ok=False)
            if done.returncode == 0:
                return
        need(False, f"rotate-key exits with {done.returncode}: {done.stderr.strip()}")


main(globals())
