"""A notebook's home knows two workers that share no fleet, and has missed a run on the first. CONTROL=1 uses one home."""

import sealrun
from sites import *


def case_it_is_refused():
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner), rig.add_worker("v", owner)
        second_machine(rig)
        rig.cli("add", "v", rig.addresses["v"], user="laptop")
        rig.cli("run", "w", *FC1)
        with sealrun.Client(rig.dir / ("alice" if os.environ.get("CONTROL") else "laptop")) as client:
            try:
                client.run("v", "reagent", {"tag": "FC1"}, key="FC1")
            except sealrun.Error as error:
                need(error.code == "other_worker", f"Python said {error}")
            started_once(rig)
            need(
                client.run("v", "reagent", {"tag": "FC2"}, key="FC2").state == "succeeded", "FC2 did not run"
            )


main(globals())
