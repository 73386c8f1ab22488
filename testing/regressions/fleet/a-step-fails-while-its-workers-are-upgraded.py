"""A step takes a large result from another worker, while only one of the two has been upgraded from 0.5.0."""

import hashlib

import rig as harness
from steps import *

OLD = Path(os.environ.get("SEALRUN_050") or sys.exit(77))
READS = b"x" * 3_000_000


def step_with_one_upgraded(name):
    harness.BINARY = OLD
    with Rig() as rig:
        alice = rig.add_user()
        make = shell_task("make", f"head -c {len(READS)} /dev/zero | tr '\\0' x > reads.txt")
        rig.add_worker("source", alice, tasks=make)
        rig.add_worker("step", alice, tasks=shell_task("use", 'md5sum < "$1"', "reads"))
        rig.cli("run", "source", "make", "--key", "S", "--wait", "60s")
        rig.cli("worker", "stop", "--dir", rig.folders[name]), rig.kill(name)
        harness.BINARY = BINARY
        rig.start_worker(name)
        harness.BINARY = OLD
        job = rig.job("run", "step", "use", "reads=sealrun://source/S/reads.txt", "--wait", "45s")
        need(hashlib.md5(READS).hexdigest() in (job.get("stdout") or ""), f"the step gave {job}")


def case_the_source_goes_first():
    step_with_one_upgraded("source")


def case_the_step_goes_first():
    step_with_one_upgraded("step")


main(globals())
