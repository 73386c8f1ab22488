"""FC1 is pending for `w` in a Python client that stays open, and the home's other machine runs it on
`spare`. Its files arrive, and the client itself answers a repeat with `OtherWorker`. Then `w` returns. With
CONTROL=1 the client is opened anew."""

import sealrun
from steps import *
from synchronised import CONTROL, rsync


def case_the_client_stops_sending():
    with Rig() as rig:
        owner, home, laptop = rig.add_user(), rig.dir / "alice", rig.dir / "laptop"
        rig.add_worker("w", owner), rig.add_worker("spare", owner)
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        rsync(home, laptop), stop(rig)
        client = sealrun.Client(home)
        with contextlib.suppress(sealrun.NotYetKnown):
            client.submit("w", "reagent", {"tag": "FC1"}, key="FC1", timeout=3)
        rig.cli("run", "spare", "reagent", "tag=FC1", "--key", "FC1", user="laptop")
        rsync(laptop, home)
        if CONTROL:
            client.close()
            client = sealrun.Client(home)
        with client:
            with contextlib.suppress(sealrun.OtherWorker):
                client.submit("w", "reagent", {"tag": "FC1"}, key="FC1", timeout=3)
            # No copy is on its way any more.
            rig.kill("relay0"), rig.start_relay(0), start(rig)
            client.run("w", "reagent", {"tag": "FC2"}, key="FC2", timeout=90)
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")


main(globals())
