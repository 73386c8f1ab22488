"""Bob reads a member's result only by his grant on its pool. The member and the pool's host are off when he loses that too."""

from pools import *


def case_the_mirrors_serve_him_until_then():
    with Rig(relays=3) as rig:
        make_pool(rig, [1, 1])
        invite(rig, "bob", "--group", "guests"), invite(rig, "eve")
        rig.cli("fleet", "allow", "guests", "--worker", "ws0", "--wait", "60s")
        rig.cli("submit", "cpu", "spend", "tag=S1", "bytes=3000000", "--key", "S1", user="bob")
        rig.cli("wait", "cpu/S1", "--wait", "60s", user="bob")
        rig.cli("fleet", "allow", "guests", "--worker", "ws1", "--wait", "60s")
        rig.cli("fleet", "disallow", "guests", "--worker", "ws0", "--wait", "60s")
        rig.cli("worker", "stop", "--dir", "ws0")
        # This leaves a bulletin that is later than the member's policy.
        rig.cli("fleet", "revoke", "eve", ok=False)
        need(reads(rig, "bob", "cpu/S1", "S1"), "the mirrors refuse a user of the pool")
        rig.cli("worker", "stop", "--dir", "hub")
        rig.cli("fleet", "group", "guests", "--remove", "bob", ok=False)
        until(lambda: not reads(rig, "bob", "cpu/S1", "S1") or time.sleep(1), "the mirrors to refuse him", 30)


main(globals())
