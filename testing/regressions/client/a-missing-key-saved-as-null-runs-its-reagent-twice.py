"""A reagent does not run under a program's word for an empty cell, and again once its barcode is filled in.

CONTROL=1 writes `NULL`, which `batch` refuses.
"""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def runs_once(gap):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        for key in ("NULL" if CONTROL else gap, "FC2"):
            rig.cli(
                "batch",
                rig.sheet(["worker,task,key,tag", "w,reagent,FC1,S1", f"w,reagent,{key},S2"]),
                ok=False,
            )
        need(rig.starts() == {"S1": 1, "S2": 1}, f"with {gap} for a missing key: {dict(rig.starts())}")


def case_null_in_lower_case():
    runs_once("null")


def case_a_databases_backslash_n():
    runs_once("\\N")


def case_not_available_in_lower_case():
    runs_once("n/a")


main(globals())
