"""An administrator who set a worker up before it joined the fleet can recover it after `fleet revoke`, while it is off."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_revoked_administrator_cannot_recover_a_worker_that_she_brought_along():
    with Rig(relays=3) as rig:
        if CONTROL:
            fleet(rig)
        else:
            rig.add_worker("seq", rig.add_user())
            rig.cli("run", "seq", "spend", "tag=before", "--wait", "20s")
            rig.cli("fleet", "init", "core")
            enrol(rig, "seq")
        invite(rig, "bob")
        rig.cli("fleet", "admin", "bob", "--wait", "20s")
        rig.cli("run", "seq", "reagent", "tag=S1", "--key", "FC1", "--wait", "20s", user="bob")
        rig.cli("fleet", "status", "--wait", "20s")
        rig.kill("seq")
        stored(rig, "fleet", "revoke", "admin", user="bob")
        time.sleep(12)
        need(
            not recovers(rig, "alice"),
            "12 s after `fleet revoke admin`, `worker recover` gave the revoked laptop the worker's secret key",
        )


if __name__ == "__main__":
    main(globals())
