"""Half of a keyless sheet's rows are corrected, and it is saved under a new name."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_sheet_that_was_moved_and_edited_asks_before_it_repeats_rows():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rows = [f"w,spend,S{row}" for row in range(12)]
        rig.cli("batch", rig.sheet(["worker,task,tag", *rows], "plate.csv"))
        kept = 7 if CONTROL else 6
        done = rig.cli(
            "batch",
            rig.sheet(["worker,task,tag", *rows[:kept], *(row + "b" for row in rows[kept:])], "plate-v2.csv"),
            ok=False,
        )
        twice = sorted(tag for tag, count in rig.starts().items() if count > 1)
        need(not twice, f"{twice} ran twice; exit {done.returncode}, and it said {done.stderr.strip()!r}")


main(globals())
