"""In a full roster, 130 members, played by one program, each change their key 14 times. The administrator then revokes somebody."""

from claims import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_revocation_fits_however_often_members_change_keys():
    with Rig() as rig:
        rig.add_user()
        rig.cli("fleet", "init", "core")
        invitations = []
        for index in range(900):
            said = rig.cli("fleet", "invite", f"{index:03}" + "x" * 60, ok=False)
            if said.returncode:
                break
            invitations.append(said.stdout.strip())
        member = Member(rig, invitations[0])
        for invitation in invitations[:130]:
            key = Identity(read_invitation(invitation)[2])
            for _ in range(1 + 14 * TRIGGER):
                key = member.rotate(key)
        said = rig.cli("fleet", "revoke", "000" + "x" * 60, ok=False)
        need(said.returncode == 0, f"`fleet revoke` exited {said.returncode}: {said.stderr.strip()[-200:]!r}")


main(globals())
