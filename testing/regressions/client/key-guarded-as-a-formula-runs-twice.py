"""An export keeps a barcode's zeros by writing ="0040117". A spreadsheet then saves the value. CONTROL=1: it wrote "0040117"."""

from steps import *

EXPORTED = '"0040117"' if os.environ.get("CONTROL") else '="0040117"'


def case_the_reagent_runs_once():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        for key in EXPORTED, "0040117":
            rig.cli("batch", rig.sheet(["worker,task,key,tag", f"w,reagent,{key},a"]), ok=False)
        need(rig.starts() == {"a": 1}, f"the starts are {dict(rig.starts())}")


main(globals())
