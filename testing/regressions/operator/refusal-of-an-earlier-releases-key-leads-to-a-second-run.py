"""Under 0.3.0, Ada spends the key `40.000` in a fleet. After the upgrade, Bob sends the same key to another instrument, and does as
the answer says. CONTROL=1 sends it to Ada's instrument."""

import rig as module
from sites import *

CONTROL = os.environ.get("CONTROL") == "1"
if not os.environ.get("SEALRUN_OLD_BIN"):
    print("set SEALRUN_OLD_BIN to the program of 0.3.0")
    raise SystemExit(77)
NEW, OLD = BINARY, Path(os.environ["SEALRUN_OLD_BIN"])


def case_a_spent_key_is_a_conflict_in_the_whole_fleet():
    module.BINARY = OLD
    with Rig() as rig:
        two_instruments(rig)
        rig.cli("run", "seq", "reagent", "tag=FC1", "--key", "40.000", user="ada")
        module.BINARY = NEW
        rig.kill("relay0"), rig.start_relay(0)
        for worker in ("seq", "seq2"):
            rig.kill(worker), rig.start_worker(worker)
        rig.kill("hub"), threading.Timer(2, rig.start_worker, ["hub"]).start()  # --wait must cover this.
        rig.cli("fleet", "coordinator", "hub", "--wait", "30s")
        rig.cli("fleet", "status", "--wait", "30s")
        run = lambda key: rig.job(
            "run", "seq" if CONTROL else "seq2", "reagent", "tag=FC1", "--key", key, user="bob"
        )
        first = run("40.000")
        if first["state"] == "refused":
            run("40000")
        need(rig.starts()["FC1"] == 1, f"it ran twice, after {first['state']}: {first['note']}")
        need(first["state"] == "conflict", f"Bob's job is {first['state']}")


main(globals())
