"""In a roster that would have been full in 0.4.0, 130 members, played by one program, each change their key 14 times. The administrator then revokes somebody."""

from claims import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_revocation_fits_however_often_members_change_keys():
    with Rig() as rig:
        rig.add_user(), found_with_a_hub(rig)
        invitations = []
        for index in range(900):
            said = rig.cli("fleet", "invite", f"{index:03}" + "x" * 60, ok=False)
            if said.returncode:
                break
            invitations.append(said.stdout.strip())
        for invitation in invitations[:130]:
            join_and_rotate(rig, invitation, "hub", 14 * TRIGGER)
        said = rig.cli("fleet", "revoke", "000" + "x" * 60, ok=False)
        need(said.returncode == 0, f"`fleet revoke` exited {said.returncode}: {said.stderr.strip()[-200:]!r}")


main(globals())
