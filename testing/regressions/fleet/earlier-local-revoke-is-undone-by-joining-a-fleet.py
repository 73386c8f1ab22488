"""A workstation revokes a user, and then joins a fleet that the user is already in."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_an_earlier_local_revoke_overrides_the_roster():
    with Rig() as rig:
        rig.add_worker("seq", rig.add_user())
        rig.add_colleague("bob", "seq")
        rig.cli("fleet", "init", "core")
        invite(rig, "bob")
        revoke = lambda: rig.cli("worker", "revoke", "--dir", rig.dir / "seq", "bob")
        if not CONTROL:
            revoke()
        rig.kill("seq")
        enrol(rig, "seq")
        rig.start_worker("seq")
        rig.cli("fleet", "status", "--wait", "20s")
        if CONTROL:
            revoke()
        rig.cli("run", "seq", "reagent", "tag=revoked", "--key", "FC1", "--wait", "10s", user="bob", ok=False)
        need(
            not rig.starts()["revoked"],
            "bob was revoked on this workstation, nobody invited him since, and he spent a reagent",
        )


main(globals())
