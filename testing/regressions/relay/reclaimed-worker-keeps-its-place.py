"""An institute may have one worker. That one is scrapped, the host wipes its data, and a new one starts."""

import re

from rig import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_reclaimed_worker_leaves_its_place_to_a_new_one():
    with Rig() as rig:
        node = ("--dir", rig.dir / "relay0")
        token = rig.cli(
            "relay", "token", "create", *node, "lab", "--workers", 1 if TRIGGER else 2
        ).stdout.strip()
        rig.ca_flags = ["--token", token]
        owner = rig.add_user()
        rig.add_worker("old", owner)
        rig.cli("run", "old", "spend", "tag=old")
        rig.kill("old")
        time.sleep(3)
        reclaim = ("relay", "reclaim", *node, "--wipe", "--silent-for", "1s")
        shown = rig.cli(*reclaim)
        rig.cli(*reclaim, "--confirm", re.search(r"--confirm (\w+)", shown.stdout + shown.stderr)[1])
        rig.cli("worker", "init", "--dir", rig.dir / "new", *rig.relay_flags(None), "--owner", owner)
        rig.start_worker("new")
        status = lambda: rig.cli("worker", "status", "--dir", rig.dir / "new", ok=False).stdout
        with contextlib.suppress(SystemExit):
            until(lambda: "serving" in status(), "the start")
        need(
            "serving" in status(),
            f"the institute's only worker does not start: {re.findall('waiting for +(.*)', status())}",
        )


main(globals())
