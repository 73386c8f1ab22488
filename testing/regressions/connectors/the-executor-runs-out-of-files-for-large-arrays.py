"""A sweep returns arrays of 4.8 MB over a line of 100 Mbit/s, in a script that may open 256 files, as on macOS.

The control may open 4,096.
"""

import resource

import sealrun
from approved import *

SOURCE = "import numpy\ndef run(level): return numpy.full(600_000, level)\n"


def case_every_future_of_a_success_gives_its_value():
    with Rig() as rig:
        line = Line(rig, rtt_s=0.01, bytes_per_s=12_500_000)
        task = function(rig, "tile", SOURCE, 'params.level = { type = "int" }')
        rig.add_worker("w", rig.add_user(urls=line.urls), tasks=task)
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        with sealrun.Executor("w", home=rig.dir / "alice") as executor:
            futures = [executor.submit("tile", level=level) for level in range(170)]
            resource.setrlimit(resource.RLIMIT_NOFILE, (4096 if CONTROL else 256, limits[1]))
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        states = collections.Counter(future.job.state for future in futures)
        errors = [future.exception() for future in futures if future.exception()]
        need(
            not errors, f"the jobs are {dict(states)}, but {len(errors)} futures raise, as with {errors[:1]}"
        )
        need(all(future.result()[-1] == level for level, future in enumerate(futures)), "a value is wrong")


main(globals())
