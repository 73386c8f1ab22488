"""The host has upgraded the nodes (step 2). The lab's administrator reloads the old worker, which succeeds, then edits a task once
more (step 1), and upgrades (step 4). The new worker takes that edit for a restored file. CONTROL=1 leaves out the reload."""

import rig as module
from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
if not os.environ.get("SEALRUN_OLD_BIN"):
    print("set SEALRUN_OLD_BIN to the program of 0.3.0")
    raise SystemExit(77)
NEW, OLD = BINARY, Path(os.environ["SEALRUN_OLD_BIN"])
DAEMON = shell_task("seq", "echo data > out; (setsid sleep 300 >/dev/null 2>&1 &)", more="require_key = true")


def case_an_edit_before_the_upgrade_counts():
    module.BINARY = OLD
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=DAEMON)
        rig.cli("run", "w", "spend", "tag=warm")
        module.BINARY = NEW
        rig.kill("relay0"), rig.start_relay(0)
        module.BINARY = OLD
        config = rig.dir / "w/worker.toml"
        config.write_text(config.read_text().replace('timeout = "48h"', 'timeout = "72h"'))
        CONTROL or rig.cli("worker", "reload", "--dir", rig.dir / "w")
        config.write_text(config.read_text() + 'linger = "1s"\n')
        stop(rig)
        module.BINARY = NEW
        start(rig)
        job = rig.job("run", "w", "seq", "--key", "FC1", "--wait", "100s")
        kept = "linger" in config.read_text()
        need(
            kept and "stopped: sleep" in (job["note"] or ""),
            f"`linger` is in worker.toml: {kept}. The job is {job['state']}: {job['note']}",
        )


main(globals())
