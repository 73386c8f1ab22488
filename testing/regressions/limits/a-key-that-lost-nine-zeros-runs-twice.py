"""A spreadsheet drops nine leading zeros of a reagent's key. CONTROL=1 makes them eight."""

from rig import *

ZEROS = 8 if os.environ.get("CONTROL") else 9


def case_a_long_barcode_loses_its_padding():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=a", "--key", "0" * ZEROS + "417")
        rig.cli("run", "w", "reagent", "tag=a", "--key", "417", ok=False)
        need(rig.starts()["a"] == 1, f"the reagent started {rig.starts()['a']} times")


main(globals())
