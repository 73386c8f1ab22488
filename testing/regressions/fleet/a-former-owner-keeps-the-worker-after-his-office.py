"""Bob owned `seq`, was revoked, and returns. The worker passes to him as its only administrator, and he then loses that office.
With CONTROL=1, he never owned it."""

from sites import *


def case_it_passes_to_the_next_administrator():
    with Rig() as rig:
        rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "seq")
        bob, cy = rig.add_user("bob"), rig.add_user("cy")
        owner = lambda: rig.job("worker", "status", "--dir", "seq")["owner"]
        edit = lambda *args, user="alice": rig.cli("fleet", *args, "--wait", "60s", user=user)
        edit("status")
        if not os.environ.get("CONTROL"):
            rig.cli("worker", "allow", "--dir", "seq", "owner", bob)
            need(owner() == bob, "set-up: Bob was never the owner")
        invite(rig, "bob"), invite(rig, "cy"), edit("status")
        edit("revoke", "bob"), invite(rig, "bob", "--replace")
        edit("admin", "bob"), edit("admin", "admin", "--remove", user="bob")
        need(owner() == bob, "set-up: the worker did not pass to Bob")
        edit("admin", "cy", user="bob"), rig.kill("seq"), rig.start_worker("seq")
        edit("admin", "bob", "--remove", user="cy")
        need(owner() == cy, "Bob still owns the worker")


main(globals())
