"""Reagents and other keyed jobs go on after each worker's upgrade from 0.5.0, whether the coordinator's host is first or last.
What 0.5.0 spent is then spent in its other spellings too."""

import rig as harness
from sites import *

OLD = Path(os.environ.get("SEALRUN_050") or sys.exit(77))


def upgrade(*order):
    harness.BINARY = OLD
    with Rig() as rig:
        two_instruments(rig)
        for tag, key in ("padded", "A00001-000002"), ("long", "r-1e+05"):
            rig.cli("run", "seq", "reagent", f"tag={tag}", "--key", key, "--wait", "60s")
        harness.BINARY = BINARY
        rig.kill("relay0"), rig.start_relay(0)
        for name in order:
            harness.BINARY = OLD
            rig.cli("worker", "stop", "--wait", "--dir", name), rig.kill(name)
            harness.BINARY = BINARY
            rig.start_worker(name)
            harness.BINARY = OLD
            for worker in "seq", "seq2":
                for task in "reagent", "spend":
                    key = f"{task}-on-{worker}-after-{name}"
                    rig.cli("run", worker, task, f"tag={key}", "--key", key, "--wait", "90s")
        for tag, key in ("padded", "A1-2"), ("long", "r-100000"):
            for user, worker in ("bob", "seq2"), ("ada", "seq"):
                job = rig.job(
                    "run", worker, "reagent", f"tag={tag}", "--key", key, "--wait", "60s", user=user
                )
                need(rig.starts()[tag] == 1, f"{key} ran again on {worker}")
                need(job["state"] in ("conflict", "refused"), f"{key} is {job['state']} on {worker}")


def case_the_host_is_first():
    upgrade("hub", "seq", "seq2")


def case_the_host_is_last():
    upgrade("seq2", "seq", "hub")


main(globals())
