"""Ada is revoked. With a program of her own, she then claims the next flow cell's barcode."""

from claims import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_revoked_member_cannot_block_a_reagent():
    with Rig() as rig:
        fleet(rig)
        invitation = rig.cli("fleet", "invite", "ada").stdout.strip()
        rig.cli("join", invitation, user="ada")
        ada = Member(rig, invitation)
        rig.cli("fleet", "revoke", "ada", "--wait", "20s")
        with contextlib.suppress(TimeoutError):  # The mirror may refuse her.
            ada.claim(
                Identity.read(rig.dir / "ada/identity"), [1, TAKE], ada.names(["FC1" if TRIGGER else "FC2"])
            )
        job = rig.job("run", "seq", *FC1)
        need(job["state"] == "succeeded", f"FC1 has run nowhere, and its job is {job['state']}")


main(globals())
