"""Bob removes Alice, and the only node loses its disk. While the coordinator is off, she removes him in turn. CONTROL=1 keeps the disk."""

from sites import *


def case_bob_can_still_change_the_roster():
    with Rig() as rig:
        two_administrators(rig)
        rig.cli("fleet", "revoke", "admin", "--wait", "60s", user="bob"), rig.kill("hub")
        if not os.environ.get("CONTROL"):
            empty_node(rig, 0)
        rig.cli("fleet", "revoke", "bob", ok=False)
        rig.start_worker("hub")
        until(
            lambda: "leading" in rig.cli("worker", "status", "--dir", "hub", ok=False).stdout, "the hub", 60
        )
        said = rig.cli("fleet", "invite", "ada", user="bob", ok=False)
        need(said.returncode == 0, f"Bob is locked out: {said.stderr.strip()[-150:]!r}")


main(globals())
