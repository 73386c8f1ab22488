"""`submit_many` leaves each saved request that has `leave`, also if a step of the batch cannot be sent.

CONTROL=1 sends the same rows with `batch --leave`, which reports the step as unsent and leaves the reagents.
"""

import sealrun
from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_sequencer_is_off():
    with Rig() as rig:
        alice = rig.add_user()
        rig.add_worker("w", alice)
        rig.add_worker("cpu", alice, tasks=shell_task("align", 'cat "$1"', "reads"))
        rig.cli("run", "w", "spend", "tag=first")
        stop(rig)
        url, said = "sealrun://w/FC1/stdout", ""
        if CONTROL:
            rows = [
                "worker,task,key,tag,reads",
                "w,reagent,FC1,FC1,",
                "w,reagent,FC2,FC2,",
                f"cpu,align,A1,,{url}",
            ]
            rig.cli("batch", rig.sheet(rows), "--leave", ok=False)
        else:
            specs = [
                sealrun.Spec("w", "reagent", {"tag": key}, key=key, leave=True) for key in ("FC1", "FC2")
            ]
            specs.append(sealrun.Spec("cpu", "align", {"reads": url}, key="A1", leave=True))
            with sealrun.Client(rig.dir / "alice") as client:
                try:
                    client.submit_many(specs)
                except sealrun.PartlySent as error:
                    said = str(error)
                except sealrun.Error:
                    return "nothing was sent"
        rig.kill("relay0")  # It holds a message for a short while.
        rig.start_relay(0)
        start(rig)
        until(
            lambda: rig.starts()["FC1"] and rig.starts()["FC2"],
            f"the reagents to run after {said[:60]!r}",
            20,
        )


main(globals())
