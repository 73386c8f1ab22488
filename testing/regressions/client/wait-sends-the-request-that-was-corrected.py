"""During an outage a sheet is run, corrected and run again. Afterwards its rows are waited for by their keys."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_waiting_for_a_key_does_not_send_a_request_that_a_later_one_replaced():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.kill("relay0")
        for tag in ("wrong", "right"):
            sheet = rig.sheet(
                ["worker,task,key,tag"]
                + [f"w,reagent,FC{row},{tag}{row}" for row in range(12 if CONTROL else 384)]
            )
            need(
                rig.cli("batch", sheet, "--wait", "1s", ok=False).returncode == 14,
                "the requests were not saved",
            )
        rig.start_relay(0)
        for row in range(12):
            rig.cli("wait", f"w/FC{row}", "--wait", "30s", ok=False)
        wrong = sorted(tag for tag in rig.starts() if tag.startswith("wrong"))
        need(not wrong, f"of 12 reagents, these ran with the values from before the correction: {wrong}")
        return f"{len(rig.starts())} ran"


main(globals())
