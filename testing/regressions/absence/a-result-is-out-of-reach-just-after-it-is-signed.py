"""The worker loses power as soon as its user has the outcome. CONTROL=1 gives it 5 s more."""

from steps import *


def case_another_machine_collects_it():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user(), urls=Line(rig, rtt_s=0.04).urls)
        second_machine(rig)
        rig.cli("run", "w", "reagent", "tag=FC1", "bytes=3000000", "--key", "FC1", "--wait", "30s")
        time.sleep(5 if os.environ.get("CONTROL") else 0)
        rig.kill("w")
        need(
            reads(rig, "laptop", "w/FC1", "FC1"),
            "her other machine cannot collect it while the worker is off",
        )


main(globals())
