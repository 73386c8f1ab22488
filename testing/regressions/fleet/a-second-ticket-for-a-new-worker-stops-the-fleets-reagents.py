"""A new worker that has never run holds up nobody's reagents, even if its first ticket was refused.
CONTROL=1 leaves out the try with the withdrawn ticket."""

from sites import *


def case_the_first_ticket_was_withdrawn():
    with Rig() as rig:
        fleet_with_a_hub(rig)
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", "--wait", "60s")
        ticket = rig.cli("fleet", "enrol", "typo").stdout.strip()
        rig.cli("fleet", "remove", "typo")
        if os.environ.get("CONTROL") != "1":
            rig.cli("worker", "init", "--dir", "nova", "--fleet", ticket, user="workstation", ok=False)
        enrol(rig, "nova", "nova")
        job = rig.job("run", "seq", *FC1)
        need(job["state"] == "succeeded", f"a reagent on seq is {job['state']}: {job['waiting']}")


main(globals())
