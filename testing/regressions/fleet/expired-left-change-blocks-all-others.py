"""A change is left for a coordinator that stays off for more than its 7 days. CONTROL=1 makes that two days."""

from lies import *

HOURS = 48 if os.environ.get("CONTROL") else 200


def leave_a_change(rig):
    fleet_with_a_hub(rig), invite(rig, "ada")
    rig.cli("fleet", "status", "--wait", "60s"), rig.kill("hub")
    stored(rig, "fleet", "allow", "team")
    restart_later(rig, "seq", HOURS)


def is_disallowed(rig):
    rig.cli("fleet", "coordinator", "--wait", "60s")
    rig.cli("fleet", "status", "--wait", "30s")
    need("dropped" not in rig.cli("fleet", "status").stderr, "the warning of a dropped change never ends")
    rig.cli("run", "seq", "spend", "tag=late", "--wait", "30s", user="ada", ok=False)
    need(not rig.starts()["late"], "Ada still has her grant")


def case_after_the_coordinators_return():
    with Rig() as rig:
        leave_a_change(rig), restart_later(rig, "hub", HOURS)
        rig.cli("fleet", "coordinator", "--wait", "60s")
        rig.cli("fleet", "disallow", "ada", "--wait", "60s")
        is_disallowed(rig)


def case_before_its_return():
    with Rig() as rig:
        leave_a_change(rig)
        stored(rig, "fleet", "allow", "others"), stored(rig, "fleet", "disallow", "ada")
        restart_later(rig, "hub", HOURS)
        is_disallowed(rig)


def case_a_recovery_at_a_new_worker():
    with Rig() as rig:
        leave_a_change(rig), add_fleet_worker(rig, "new")
        waivers = ("--without", "hub", "--without", "new/ticket")
        rig.cli("fleet", "coordinator", "new", "--recover", *waivers, "--wait", "90s")
        rig.cli("run", "new", *FC1)


main(globals())
