"""R's write.csv, awk and pandas write a number as 1e+05 or 1.23457e+12, where a spreadsheet writes a capital E."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_key_that_was_rounded_to_an_exponent_is_an_error_in_any_case():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli(
            "batch", rig.sheet(["worker,task,key,tag", "w,reagent,100000,S1", "w,reagent,1234567890123,S2"])
        )
        keys = [key.upper() if CONTROL else key for key in ("1e+05", "1.23457e+12")]
        done = rig.cli(
            "batch",
            rig.sheet(["worker,task,key,tag", f"w,reagent,{keys[0]},S1", f"w,reagent,{keys[1]},S2"]),
            ok=False,
        )
        need(
            rig.starts() == {"S1": 1, "S2": 1},
            f"exit {done.returncode}, and the starts are {dict(rig.starts())}",
        )


main(globals())
