"""An administrator names three hosts, sees a wrong name among them, and names three others at once."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def play(rig, *then):
    status = lambda: [rig.job("relay", "status", "--dir", rig.dir / f"relay{it}") for it in range(3)]
    is_clear = lambda: all(it["all_clear"] for it in status())
    rig.add_user(), found_with_a_hub(rig)
    for name in "abc":
        add_fleet_worker(rig, name)
        until(lambda: rig.cli("tasks", name, ok=False).returncode == 0, f"{name} to join", 60)
    until(is_clear, "the first all-clear", 60)
    rig.cli("fleet", "coordinator", "hub", "a", "b", "--wait", "90s")
    if CONTROL:
        until(is_clear, "the all-clear between", 90)
    rig.cli("fleet", "coordinator", *then, "--wait", "90s")
    with contextlib.suppress(SystemExit):
        until(is_clear, "the all-clear", 50)
    need(is_clear(), f"every machine is on, and the relay says: {status()[0]['short_of_copies']}")


def case_another_host():
    with Rig(relays=3) as rig:
        play(rig, "hub", "a", "c")


main(globals())
