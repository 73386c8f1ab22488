"""A function draws a progress bar, and then raises. In the control the bar is short."""

import traceback

import sealrun
from approved import *

SOURCE = """
import sys

def run(steps):
    for step in range(steps):
        print(f"\\r{step}/{steps} [{'#' * 40}]", end="", file=sys.stderr)
    raise ZeroDivisionError("the fit has diverged")
"""


def case_the_exception_has_the_traceback_as_its_cause():
    with Rig() as rig:
        rig.add_worker(
            "w", rig.add_user(), tasks=function(rig, "fit", SOURCE, 'params.steps = { type = "int" }')
        )
        with sealrun.Executor("w", home=rig.dir / "alice") as executor:
            error = executor.submit("fit", steps=100 if CONTROL else 2000).exception(60)
        shown = "".join(traceback.format_exception(error))
        need("the fit has diverged" in shown, f"its cause is {error.__cause__}, and it shows only {shown!r}")


main(globals())
