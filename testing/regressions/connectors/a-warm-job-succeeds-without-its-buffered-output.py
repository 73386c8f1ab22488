"""Sound functions leave output that Python or the C library writes at the exit. The control has `warm = false`."""

import dbm.dumb
import shelve

from approved import *

LIBRARY = r"""
#include <iostream>
extern "C" void report() {
    std::ios::sync_with_stdio(false);
    for (int line = 0; line < 10; line++) std::cout << "variant " << line << "\n";
}
"""
TABLE = """
import csv, io, sys
table = csv.writer(io.TextIOWrapper(sys.stdout.buffer, newline=""))

def run():
    table.writerows([n, n * n] for n in range(10))
"""
SHELF = """
import dbm.dumb, functools, shelve

@functools.cache
def results():
    return shelve.Shelf(dbm.dumb.open("results"))

def run():
    results()["calls"] = []
    results()["calls"] = list(range(1000))
"""


def succeed(rig, source):
    rig.add_worker("w", rig.add_user(), tasks=function(rig, "call", source, "warm = false" * CONTROL))
    job = rig.job("run", "w", "call", "--key", "K", "--out", "out")
    need(job["state"] == "succeeded" and not job["note"], f"it is {job['state']}: {job['note']}")
    return job


def case_a_table_on_standard_output():
    with Rig() as rig:
        lines = succeed(rig, TABLE)["stdout"].splitlines()
        need(len(lines) == 10, f"it succeeded with {len(lines)} of its 10 lines")


def case_a_shelf_in_the_result():
    with Rig() as rig:
        succeed(rig, SHELF)
        with dbm.dumb.open(str(rig.dir / "out/results"), "r") as saved:
            calls = shelve.Shelf(saved)["calls"]
        need(len(calls) == 1000, f"it succeeded with {len(calls)} of its 1000 calls")


def case_the_output_of_a_library_in_cpp():
    if not shutil.which("g++"):
        return "skipped, with no g++"
    with Rig() as rig:
        build = ["g++", "-shared", "-fPIC", "-x", "c++", "-o", rig.lab / "caller.so", "-"]
        subprocess.run(build, input=LIBRARY, text=True, check=True)
        source = f"import ctypes\ncaller = ctypes.CDLL('{rig.lab}/caller.so')\ndef run(): caller.report()"
        lines = succeed(rig, source)["stdout"].splitlines()
        need(len(lines) == 10, f"it succeeded with {len(lines)} of its 10 lines")


main(globals())
