"""The only node starts under a `ulimit -f` of 20 MB, and a job has a result of 50 MB. The node must raise a soft limit, and go on
routing under a hard one. CONTROL=1 sets no limit."""

import resource

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
LIMIT = 20_000_000
LARGE = ("run", "w", "reagent", "tag=FC1", "bytes=50000000", "--key", "FC1", "--out", "got", "--wait", "30s")


def case_a_soft_limit_is_raised():
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    CONTROL or resource.setrlimit(resource.RLIMIT_FSIZE, (LIMIT, before[1]))
    with Rig() as rig:
        resource.setrlimit(resource.RLIMIT_FSIZE, before)
        rig.add_worker("w", rig.add_user())
        done = rig.cli(*LARGE, ok=False)
        need(rig.processes["relay0"].poll() is None, "the node died")
        need(done.returncode == 0 and rig.intact("FC1", "got"), f"`run` exited {done.returncode}")


def case_a_hard_limit_stops_no_other_job():
    with Rig() as rig:
        CONTROL or resource.prlimit(rig.processes["relay0"].pid, resource.RLIMIT_FSIZE, (LIMIT, LIMIT))
        rig.add_worker("w", rig.add_user())
        rig.cli(*LARGE, ok=False)
        need(rig.processes["relay0"].poll() is None, "the node died")
        rig.cli("run", "w", "spend", "tag=small", "--wait", "30s")


main(globals())
