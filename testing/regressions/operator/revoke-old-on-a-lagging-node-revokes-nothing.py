#!/usr/bin/env python3
"""A token is rotated while one node is paused. `token revoke --old` is run on that node just before it goes on."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_revocation_that_succeeds_shuts_the_old_token_out():
    rig = Rig(relays=3)
    rig.cli("relay", "secret", rig.dir / "secret")
    rig.node_flags += ["--cluster-secret", rig.dir / "secret"]
    with rig:
        node = lambda index: ["--dir", rig.dir / f"relay{index}"]
        time.sleep(2)
        old = rig.cli("relay", "token", "create", *node(0), "lab").stdout.strip()
        time.sleep(1)
        rig.processes["relay2"].send_signal(signal.SIGSTOP)
        new = rig.cli("relay", "token", "rotate", *node(0), "lab").stdout.strip()
        revoke = rig.spawn("revoke", "relay", "token", "revoke", *node(0 if CONTROL else 2), "lab", "--old")
        time.sleep(2)
        rig.processes["relay2"].send_signal(signal.SIGCONT)
        code = revoke.wait()
        time.sleep(3)
        rig.ca_flags = ["--token", new]
        rig.add_worker("w", rig.add_user())
        rig.ca_flags = ["--token", old]
        rig.cli("worker", "allow", "--dir", rig.folders["w"], "bob", rig.add_user("bob"))
        rig.cli("run", rig.addresses["w"], "spend", "tag=late", "--wait", "8s", user="bob", ok=False)
        need(
            code != 0 or not rig.starts()["late"],
            "`token revoke --old` exited with 0, and the old token still works",
        )


main(globals())
