"""A workstation's own user is invited to its fleet, is then revoked there, and only then joins. In the control he joins first."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_local_revocation_overrides_an_earlier_invitation():
    with Rig() as rig:
        fleet(rig)
        rig.cli("fleet", "status", "--wait", "20s")
        rig.cli("worker", "allow", "--dir", rig.dir / "seq", "robert", rig.add_user("bob"))
        invitation = rig.cli("fleet", "invite", "bob").stdout.strip()

        def join():
            rig.cli("join", invitation, user="bob")
            rig.cli("fleet", "status", "--wait", "20s")

        def revoke():
            users = rig.cli("worker", "users", "--dir", rig.dir / "seq").stdout
            rig.cli("worker", "revoke", "--dir", rig.dir / "seq", "robert" if "robert" in users else "bob")

        for step in (join, revoke) if CONTROL else (revoke, join):
            step()
        rig.cli("run", "seq", "reagent", "tag=FC1", "--key", "FC1", "--wait", "10s", user="bob", ok=False)
        need(
            not rig.starts()["FC1"], "Bob was revoked here, nobody invited him since, and he spent a reagent"
        )


main(globals())
