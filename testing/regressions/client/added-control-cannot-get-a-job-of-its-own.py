"""Last week's plate had a `blank`. This week's has run without one, and its user adds it. Nothing tells that from a
pasted row, so `batch` must ask, and name the row and the way out. CONTROL=1: last week's had another name."""

from steps import *


def case_only_the_new_row_runs():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())

        def batch(name, rows):
            sheet = rig.sheet(["tag,key", *(it if "," in it else f"{it}," for it in rows)], name)
            return rig.cli("batch", sheet, "--worker", "w", "--task", "spend", ok=False)

        batch("week1.csv", ["other" if os.environ.get("CONTROL") else "blank", *"abcd"])
        batch("week2.csv", "efgh")
        before = rig.starts()
        done = batch("week2.csv", [*"efgh", "blank"])
        if done.returncode:
            need("row 6" in done.stderr and "give it a key" in done.stderr, f"no way out: {done.stderr!r}")
            done = batch("week2.csv", [*"efgh", "blank,blank-2"])
        need(rig.starts() - before == {"blank": 1}, f"exit {done.returncode}: {dict(rig.starts() - before)}")


main(globals())
