"""A worker with its own user is enrolled in a fleet with a long roster, whose coordinator has just gone off. Another worker is on.

Its user's plain job must run. CONTROL=1 keeps the roster short.
"""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_its_own_user_goes_on():
    with Rig() as rig:
        rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "other")
        until(lambda: rig.cli("tasks", "other", ok=False).returncode == 0, "the other worker", 60)
        rig.add_worker("w", rig.add_user("carol")), rig.cli("add", "w", rig.addresses["w"], user="carol")
        for student in range(5 if CONTROL else 150):
            rig.cli("fleet", "invite", f"student{student}")
        ticket = rig.cli("fleet", "enrol", "w2").stdout.strip()
        rig.kill("hub")
        rig.cli("worker", "init", "--dir", "w", "--fleet", ticket, user="workstation", ok=False)
        stop(rig), start(rig)
        job = rig.job("run", "w", "spend", "tag=a", "--wait", "25s", user="carol")
        need(job["state"] == "succeeded", f"it is {job['state']}: {job.get('waiting')}")


main(globals())
