"""A lab upgrades its worker while the relay's host still runs 0.5.0. It needs SEALRUN_050. CONTROL=1 upgrades the nodes too."""

import rig as harness
from steps import *

CONTROL = bool(os.environ.get("CONTROL"))
OLD = Path(os.environ.get("SEALRUN_050") or sys.exit(77))


@contextlib.contextmanager
def using(program):
    before, harness.BINARY = harness.BINARY, program
    try:
        yield
    finally:
        harness.BINARY = before


def case_a_job_that_was_left_before_the_upgrade():
    with using(BINARY if CONTROL else OLD), Rig(relays=3) as rig:
        with using(OLD):
            task = shell_task("sum", f'echo ran >> {rig.counter}; md5sum "$1"', "input")
            rig.add_worker("w", rig.add_user(), tasks=task)
            rig.cli("run", "w", "spend", "tag=first"), stop(rig)
            (rig.dir / "sample").write_bytes(os.urandom(500_000))
            rig.cli("submit", "w", "sum", "input=sample", "--key", "S1", "--leave")
        with using(BINARY):
            start(rig)
            with contextlib.suppress(SystemExit):
                until(lambda: rig.starts()["ran"], "the job", 40)
            waits = rig.job("worker", "status", "--dir", rig.folders["w"])["waiting_for"]
        need(rig.starts()["ran"], f"the left job is not taken, and the worker says that it waits for {waits}")


main(globals())
