"""A function leaves a file to the exit handler of a library that its module imports. The control has `warm = false`."""

from libraries import *

REAL = """
import tables

def run():
    cells = tables.open_file("cells.h5", "w").create_table("/", "cells", {"area": tables.Int32Col()})
    for area in range(100):
        cells.row["area"] = area
        cells.row.append()
"""
# As PyTables does, the library keeps its open files in a list, and closes them at the exit.
LIBRARY = """
import atexit
opened = []
atexit.register(lambda: [table.close() for table in opened])

class Table:
    def __init__(self, name):
        self.file, self.rows = open(name, "w"), []
        opened.append(self)

    def close(self):
        self.file.writelines(self.rows)
        self.file.close()
"""
STAND_IN = """
import library

def run():
    library.Table("cells.txt").rows += ["1\\n"] * 100
"""


def check(source, count):
    """It may fail, or be whole."""
    with Rig() as rig:
        (rig.lab / "library.py").write_text(LIBRARY)
        approve(rig, source, "warm = false" * CONTROL)
        job = rig.job("run", "w", "f", "--out", "out")
        if job["state"] == "succeeded" or CONTROL:
            rows = subprocess.check_output(
                [PYTHON, "-Wignore", "-c", count], cwd=rig.dir / "out", text=True
            ).strip()
            need(rows == "100", f"it succeeded with {rows} of 100 rows, and the note {job['note']}")


def case_a_stand_in():
    check(STAND_IN, "print(len(open('cells.txt').readlines()))")


if has("tables"):

    def case_pytables():
        check(REAL, "import tables; print(tables.open_file('cells.h5').root.cells.nrows)")


main(globals())
