"""Ada changes her key twice, the relay hides that, and the coordinator is then lost. Only Ada knows of it, so her first key
works again. A revocation ends all three, and she can join anew. With CONTROL=1, Alice reads the roster before the loss."""

from sites import *


def case_a_revocation_ends_every_key_of_hers():
    with Rig() as rig:
        recover_after_changes_of_key(rig, is_hidden=True)
        # Or the revocation would wait for that worker to confirm it.
        stored(rig, "fleet", "remove", "hub")
        rig.cli("fleet", "revoke", "ada", "--wait", "60s")
        for home in ("first", "second", "ada"):
            rig.cli("run", "seq", *FC1, user=home, ok=False)
            need(not rig.starts()["FC1"], f"the key in the home {home} still works")
        invite(rig, "ada", "--replace", home="new")
        rig.cli("run", "seq", *FC1, user="new")
        started_once(rig)


main(globals())
