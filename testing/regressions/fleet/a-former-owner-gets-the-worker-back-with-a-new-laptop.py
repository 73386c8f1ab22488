"""Bob owned `seq`, was revoked, and has returned as a plain user. The workstation limits him to one task, and he later
gets a new laptop. With CONTROL=1 he is not limited."""

from steps import *


def case_the_worker_stays_the_administrators():
    with Rig() as rig:
        fleet_with_a_hub(rig)
        alice, bob = rig.add_user(), rig.add_user("bob")
        owner = lambda: rig.job("worker", "status", "--dir", "seq")["owner"]
        edit = lambda *args: rig.cli("fleet", *args, "--wait", "60s")
        edit("status"), rig.cli("worker", "allow", "--dir", "seq", "owner", bob)
        invite(rig, "bob"), edit("status")
        edit("revoke", "bob"), invite(rig, "bob", "--replace"), edit("status")
        if not os.environ.get("CONTROL"):
            rig.cli("worker", "allow", "--dir", "seq", "owner", bob, "--task", "spend")
        need(owner() == alice, "set-up: the worker did not pass to Alice")
        invite(rig, "bob", "--replace", home="laptop"), edit("status")
        if owner() != alice:
            sys.exit(f"Bob owns the worker again; he gets its secret key: {recovers(rig, 'laptop')}")


main(globals())
