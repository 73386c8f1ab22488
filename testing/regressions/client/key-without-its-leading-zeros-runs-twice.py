"""`007123` comes back from a spreadsheet as `7123`."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_spreadsheet_drops_leading_zeros():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        for key in ("007123", "7123" if TRIGGER else "007123"):
            rig.cli(
                "batch",
                rig.sheet(["worker,task,key,tag", f"w,reagent,{key},cell"]),
                "--wait",
                "20s",
                ok=False,
            )
        need(rig.starts() == {"cell": 1}, f"starts: {dict(rig.starts())}")


main(globals())
