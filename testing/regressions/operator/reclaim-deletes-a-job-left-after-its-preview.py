#!/usr/bin/env python3
"""The host previews a reclaim. A user then leaves a job for that worker. The host confirms with the preview's code."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_code_deletes_only_what_its_preview_showed():
    with Rig(relays=3) as rig:
        rig.add_worker("w", far_user(rig))
        rig.cli("run", "w", "spend", "tag=first")
        rig.cli("tasks", "w")
        stop(rig)
        time.sleep(4)
        order = [
            ["relay", "reclaim", "--dir", rig.dir / f"relay{index}", "--wipe", "--silent-for", "2s", "--json"]
            for index in range(3)
        ]
        shown = [json.loads(rig.cli(*each).stdout) for each in order]
        left = rig.job("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        need(left["rc"] == 0 and left["left_until"], f"set-up: {left}")
        done = (
            []
            if CONTROL
            else [
                rig.cli(*each, "--confirm", plan["code"], ok=False)
                for each, plan in zip(order, shown, strict=False)
            ]
        )
        start(rig)
        time.sleep(8)
        grown = [
            json.loads(it.stdout)["workers"][0]["journal_bytes"] - plan["workers"][0]["journal_bytes"]
            for it, plan in zip(done, shown, strict=False)
            if it.returncode == 0
        ]
        need(
            rig.starts()["FC1"] == 1,
            f"the old codes were taken, and deleted {grown} bytes more than they showed; the left job is {rig.job('status', 'w/FC1')['state']}",
        )


main(globals())
