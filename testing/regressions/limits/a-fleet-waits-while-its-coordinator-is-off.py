"""A fleet's worker runs a reagent while the workstation that hosts the coordinator is off.

CONTROL=1 leaves that workstation on.
"""

from steps import *


def case_the_host_is_off():
    with Rig() as rig:
        fleet_with_a_hub(rig)
        rig.cli("run", "seq", "reagent", "tag=FC0", "--key", "FC0")
        if not os.environ.get("CONTROL"):
            rig.kill("hub")
        job = rig.job("run", "seq", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        need(job["state"] == "succeeded", f"the reagent is {job['state']}: {job['waiting']}")


main(globals())
