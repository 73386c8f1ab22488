"""Rows of a sheet with a [Data] section are dropped with no word. CONTROL=1: no label."""

from steps import *

HEADER = "key,tag"


def all_run_or_none(*rows):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        if os.environ.get("CONTROL"):
            rows = [row for row in rows if not row.startswith("[")]
        done = rig.cli("batch", rig.sheet(rows), "--worker", "w", "--task", "reagent", ok=False)
        need(
            done.returncode or len(rig.starts()) == 3,
            f"exit 0 and {done.stderr.strip()!r}, but only {sorted(rig.starts())} of a, b and c ran",
        )


def case_a_comment_follows_the_label():
    all_run_or_none("[Data]", HEADER, "K1,a", "[Plate 2]", "# from Bob", "K2,b", "K3,c")


def case_the_label_ends_in_data():
    all_run_or_none("[Data]", HEADER, "K1,a", "[Plate2_Data]", "K2,b", "K3,c")


def case_a_plain_table_stands_above_the_section():
    all_run_or_none(HEADER, "K1,a", "K2,b", "[Data]", HEADER, "K3,c")


main(globals())
