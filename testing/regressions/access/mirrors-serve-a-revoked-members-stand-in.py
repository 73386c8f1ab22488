"""While a worker is off, its mirrors obey the fleet's revocation of a person, whichever identity has their name there.

Ada is invited again, and `seq` gives her name to her new laptop. She has not used the invitation when she is revoked.
CONTROL=1 has her use it."""

from sites import *


def case_she_reads_nothing():
    with Rig() as rig:
        level = lambda: rig.cli("fleet", "status", "--wait", "90s")
        fleet_with_a_hub(rig), level(), invite(rig, "ada"), level()
        seq = rig.cli("worker", "address", "--dir", "seq").stdout.strip()
        invitation = rig.cli("fleet", "invite", "ada", "--replace").stdout.strip()
        level(), rig.cli("worker", "allow", "--dir", "seq", "ada", rig.add_user("new"), "--replace")
        if os.environ.get("CONTROL") == "1":
            rig.cli("join", invitation, user="new"), level()
        rig.cli("run", seq, "spend", "tag=own", "bytes=300000", "--key", "own", user="new")
        rig.cli("worker", "stop", "--wait", "--dir", "seq")
        rig.cli("fleet", "revoke", "ada")
        time.sleep(35)
        need(
            not reads(rig, "new", f"{seq}/own", "own"), "35 s after `fleet revoke ada`, she fetched a result"
        )


main(globals())
