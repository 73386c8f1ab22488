"""A roster that was filled with invitations refuses `fleet pause` once people have used them."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_full_roster_still_takes_a_pause_after_its_invitations_are_used():
    with Rig() as rig:
        fleet(rig)
        rig.cli("fleet", "allow", "students", "--task", "spend", "--wait", "20s")
        invitations = []
        for index in range(900):
            said = rig.cli("fleet", "invite", f"person-number-{index:03}", "--group", "students", ok=False)
            if said.returncode:
                break
            invitations.append(said.stdout.strip())
        for index, invitation in enumerate([] if CONTROL else invitations[:260]):
            rig.cli("join", invitation, user=f"person{index}")
        said = rig.cli("fleet", "pause", "seq", "--wait", "20s", ok=False)
        need(
            said.returncode == 0,
            f"with {len(invitations)} people, of whom 260 have joined, the fleet's first order fails: {said.stderr.strip()!r}",
        )


if __name__ == "__main__":
    main(globals())
