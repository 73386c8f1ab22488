"""A sheet without keys is moved, unchanged, onto a path that an earlier sheet had."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_keyless_sheet_that_is_only_moved_repeats_no_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("batch", rig.sheet(["worker,task,tag", "w,spend,old1", "w,spend,old2"], "plate.csv"))
        rig.cli(
            "batch",
            rig.sheet(["worker,task,tag"] + [f"w,spend,new{row}" for row in range(4)], "download.csv"),
        )
        place = "unused.csv" if CONTROL else "plate.csv"
        (rig.dir / "download.csv").replace(rig.dir / place)
        done = rig.cli("batch", place, ok=False)
        twice = sorted(tag for tag, count in rig.starts().items() if count > 1)
        need(not twice, f"{twice} ran twice; exit {done.returncode}, and it said {done.stderr.strip()!r}")


main(globals())
