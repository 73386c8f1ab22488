"""Every node of a cluster is drained, while it has a fleet's roster and no worker's journal. One must stay."""

from steps import *

with Rig(relays=3) as rig:
    rig.add_user(), rig.cli("fleet", "init", "core")
    at = [("--dir", rig.dir / f"relay{node}") for node in range(3)]
    for node in at[:2]:
        rig.cli("relay", "drain", *node, "--wait", "60s")
    last = rig.cli("relay", "drain", *at[2], "--wait", "8s", ok=False)
    need(last.returncode == 14, f"the last drain exits with {last.returncode}: {last.stdout}")
    for node in at:
        until(lambda node=node: "every node is" in rig.cli("relay", "status", *node).stdout, "the reason")
