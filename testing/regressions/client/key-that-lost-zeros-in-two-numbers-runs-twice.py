"""A key is made from two cells, and a spreadsheet drops the leading zeros of both."""

from steps import *


def case_a_key_that_lost_zeros_in_two_numbers_is_refused():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        for key in ("01-02", "01-2" if os.environ.get("CONTROL") else "1-2"):
            rig.cli("run", "w", "reagent", "tag=cell", "--key", key, ok=False)
        need(rig.starts() == {"cell": 1}, f"the starts are {dict(rig.starts())}")


main(globals())
