"""An owner who is revoked and invited again has the name `owner`, but not the worker.

The workstation then limits her to one task, under the only name that it accepts for her. CONTROL=1 leaves that out."""

from sites import *


def case_she_gets_no_key():
    with Rig() as rig:
        rig.add_user(), found_with_a_hub(rig), rig.cli("fleet", "status", "--wait", "60s")
        at, olga = ("--dir", rig.dir / "seq"), rig.add_user("olga")
        rig.cli("worker", "init", *at, *rig.relay_flags(None), "--owner", olga, user="workstation")
        rig.start_worker("seq")
        until(lambda: "owner" in rig.cli("worker", "users", *at, ok=False).stdout, "its first run")
        rig.cli("worker", "stop", *at), add_fleet_worker(rig, "seq"), invite(rig, "olga")
        rig.cli("run", "seq", "spend", "tag=owner", user="olga")
        rig.cli("fleet", "revoke", "olga", "--wait", "60s"), invite(rig, "olga", "--replace")
        rig.cli("fleet", "status", "--wait", "60s"), rig.cli("run", "seq", "spend", "tag=guest", user="olga")
        said = None
        if os.environ.get("CONTROL") != "1":
            said = rig.cli("worker", "allow", *at, "owner", olga, "--task", "spend", ok=False).stderr.strip()
        rig.cli("run", "seq", "spend", "tag=limited", user="olga")
        rig.cli("worker", "stop", "--wait", *at)
        need(not recovers(rig, "olga"), f"the limit said {said!r}, and she got the worker's secret key")


main(globals())
