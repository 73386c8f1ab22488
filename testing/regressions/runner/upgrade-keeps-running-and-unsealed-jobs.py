"""Under the last release one job runs on, and one ends after its worker has stopped. The upgraded worker must deliver both."""

import rig as module
from steps import *

if not os.environ.get("SEALRUN_OLD_BIN"):
    print("set SEALRUN_OLD_BIN to the program of 0.3.0 or 0.4.0")
    raise SystemExit(77)
NEW, OLD = BINARY, Path(os.environ["SEALRUN_OLD_BIN"])


def upgrade(running, ended):
    module.BINARY = OLD
    with Rig() as rig:
        wait = f"touch {rig.lab}/at$SEALRUN_KEY; until [ -e {rig.lab}/go$SEALRUN_KEY ]; do sleep 0.1; done"
        script = f"echo 1 > reads; {wait}; echo 2 >> $SEALRUN_OUT/reads"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true"))
        for key in running + ended:
            rig.cli("submit", "w", "seq", "--key", key)
            until((rig.lab / f"at{key}").exists, "the start")
        stop(rig)
        for key in ended:
            (rig.lab / f"go{key}").touch()
        until(lambda: len(list(rig.dir.glob("w/jobs/handovers/*.last"))) == len(ended), "their ends")
        time.sleep(2)

        module.BINARY = NEW
        rig.kill("relay0"), rig.start_relay(0)
        start(rig)
        for key in running + ended:
            (rig.lab / f"go{key}").touch()
            rig.cli("fetch", f"w/{key}", "--out", key, "--wait", "30s")
            need((rig.dir / key / "reads").read_text() == "1\n2\n", f"{key} is not whole")
        rig.cli("worker", "stop", "--wait", "--dir", rig.folders["w"])
        start(rig)
        need((rig.dir / "w.jobs").exists() and not (rig.dir / "w/jobs").exists(), "jobs still run inside")


def case_with_a_job_that_runs_on():
    upgrade(["FCa"], ["FCb"])


def case_with_only_unsealed_output():
    upgrade([], ["FCa", "FCb"])


main(globals())
