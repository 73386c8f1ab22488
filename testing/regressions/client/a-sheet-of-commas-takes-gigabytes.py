"""A row has 30 million separators. CONTROL=1 gives it 30."""

import resource

from rig import *

COMMAS = 30 if os.environ.get("CONTROL") else 30_000_000


def case_it_is_refused_in_little_memory():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        sheet = rig.sheet(["key,tag", "A,a" + "," * COMMAS])
        done = rig.cli("batch", sheet, "--worker", "w", "--task", "reagent", ok=False)
        need(done.returncode and "row 2" in done.stderr, f"it said {done.stderr!r}")
        peak = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10
        need(peak < 250, f"it took {peak} MiB")


main(globals())
