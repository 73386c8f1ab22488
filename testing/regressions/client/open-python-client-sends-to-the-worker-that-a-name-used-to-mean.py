"""While a notebook's client is open, the command line gives the name `seq` to the new instrument."""

import sealrun
from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_name_means_the_same_worker_to_both():
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("seq", owner)
        new = rig.add_worker("new", owner)
        with sealrun.Client(rig.dir / "alice") as client:
            client.run("seq", "spend", {"tag": "warm-up"})
            time.sleep(1)
            rig.cli("remove", "seq")
            rig.cli("add", "seq", new)
            time.sleep(2)
            job = (sealrun.Client(rig.dir / "alice") if CONTROL else client).run(
                "seq", "reagent", {"tag": "S1"}, key="FC1"
            )
        need(
            job.worker_address == new,
            f"it ran on the old instrument, and `status seq/FC1` says {rig.job('status', 'seq/FC1')['error']['code'] if job.worker_address != new else ''}",
        )


main(globals())
