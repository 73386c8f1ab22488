#!/usr/bin/env python3
"""A worker has two mirrors, because the third node died and was forgotten. One of the two gets a new disk while the worker is off."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def level(rig, count):
    status = json.loads(
        rig.cli("worker", "status", "--dir", rig.folders["w"], "--json", ok=False).stdout or "{}"
    )
    mirrors = status.get("journal", {}).get("mirrors", [])
    return len(mirrors) == count and all(
        m["role"] == "member" and m["state"] == "answering" and not m["lag"] for m in mirrors
    )


def case_two_members_tolerate_the_loss_of_one():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        until(lambda: level(rig, 3), "three members")
        if not CONTROL:
            rig.kill("relay2")
            rig.cli("relay", "forget", "--dir", rig.dir / "relay0", rig.urls.pop())
            until(lambda: level(rig, 2), "two members", 60)
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1")
        stop(rig)
        rig.cli("submit", "w", "reagent", "tag=FC2", "--key", "FC2", "--leave")
        empty_node(rig, 1)
        time.sleep(3)
        start(rig)
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        time.sleep(5)
        queued, left = (rig.job("wait", f"w/{key}", "--wait", "30s") for key in ("FC1", "FC2"))
        need(
            queued["state"] == left["state"] == "succeeded",
            f"one disk was lost; the queued job is {queued['state']} ({queued['note']}), the left one {left['state']} ({left['note']}); runs {dict(rig.starts())}",
        )


main(globals())
