"""FC1 was cancelled, and refused as expired. A mistyped command with its key is refused too, and the sheet is repeated.
With CONTROL=1 there is no such command."""

from rig import *


def case_the_row_stays_cancelled():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user()), rig.kill("relay0")
        sheet = rig.sheet(["worker,task,key,tag", "w,reagent,FC1,FC1"])
        job = rig.job("batch", sheet, "--ttl", "1s", "--wait", "1s")["job"]
        rig.job("cancel", job, "--wait", "2s"), rig.start_relay(0)
        need(rig.job("wait", job, "--wait", "60s")["state"] == "refused", "set-up: it did not expire")
        if os.environ.get("CONTROL") != "1":
            typo = rig.job("run", "w", "reagent", "tga=corrected", "--key", "FC1")
            need(typo.get("state") == "refused", "set-up: the typo was not refused")
        rig.cli("batch", sheet, ok=False)
        need(not rig.starts()["FC1"], "FC1 ran after its cancel")


main(globals())
