"""Under 0.6.0 one function's job runs and another is queued. After the upgrade the first keeps its folder, which has the
old name, and the second runs under the same definition, so that a pool's pin would hold."""

import rig as harness
from approved import *
from steps import start, stop

OLD = Path(os.environ.get("SEALRUN_060") or sys.exit(77))
SOURCE = """
import os, pathlib, time
SHIM = os.getppid()

def run():
    pathlib.Path("reads").write_text("ACGT")
    pathlib.Path(__file__).with_name("began").write_text(str(SHIM))
    while not pathlib.Path(__file__).with_name("go").exists():
        time.sleep(0.05)
    return 7
"""


def upgrade(meanwhile, state):
    harness.BINARY = OLD
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=function(rig, "call", SOURCE, "slots = 1"))
        rig.cli("submit", "w", "call", "--key", "running"), rig.cli("submit", "w", "call", "--key", "queued")
        until((rig.lab / "began").exists, "the start")
        stop(rig)
        harness.BINARY = BINARY
        rig.kill("relay0"), rig.start_relay(0)
        start(rig), meanwhile(rig)
        (rig.lab / "go").touch()
        first, second = (
            rig.job("fetch", f"w/{key}", "--out", key, "--wait", "60s") for key in ("running", "queued")
        )
        need((first["state"], first["files"]) == (state, ["reads"]), f"the running job gave {first}")
        need(second["value"] == 7, f"the queued job gave {second}")
        need(first["definition"] == second["definition"], "the upgrade changed the task's definition")


def case_it_runs_on():
    upgrade(lambda rig: None, "succeeded")


def case_its_shim_is_killed():
    def kill_shim(rig):
        os.kill(int((rig.lab / "began").read_text()), signal.SIGKILL)
        rig.cli("wait", "w/running", "--wait", "60s", ok=False)

    upgrade(kill_shim, "interrupted")


main(globals())
