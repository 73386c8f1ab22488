"""A notebook has a client open while its user runs `rotate-key` in a terminal. CONTROL=1: no rotation."""

import sealrun
from steps import *


@contextlib.contextmanager
def notebook():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        with sealrun.Client(rig.dir / "alice") as client:
            client.submit("w", "reagent", {"tag": "a", "seconds": 4}, key="A")
            client.submit("w", "reagent", {"tag": "b"}, key="B")
            if not os.environ.get("CONTROL"):
                rig.cli("rotate-key")
            yield rig, client


def case_a_cancel_stops_the_reagent_or_fails_in_time():
    with notebook() as (rig, client):
        try:
            client.cancel("w/B", timeout=15)
        except sealrun.NotYetKnown as waiting:
            need(not rig.starts()["b"], f"the reagent ran with its worker up, and the cancel says: {waiting}")
        except sealrun.Error:
            pass


def case_history_does_not_say_that_there_are_no_jobs():
    with notebook() as (_, client), contextlib.suppress(sealrun.Error):
        found = client.history("w")
        need(found.jobs or found.silent, f"{found}")


main(globals())
