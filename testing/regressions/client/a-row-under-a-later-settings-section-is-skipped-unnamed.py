"""A sample is added at the end of a sheet whose last section is [Reads]. CONTROL=1 adds it to [Data]."""

from rig import *

END = ["B,b", "[Reads]", "151"] if os.environ.get("CONTROL") else ["[Reads]", "151", "B,b"]


def case_the_row_runs_or_is_named():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        sheet = rig.sheet(["[Data]", "key,tag", "A,a", *END])
        done = rig.cli("batch", sheet, "--worker", "w", "--task", "reagent", ok=False)
        need(rig.starts()["b"] or "[Reads]" in done.stderr, f"b did not run, and it said {done.stderr!r}")


main(globals())
