"""Ada's and Bob's results wait on the mirrors of the fleet's only worker, which is off. Ada is then revoked. CONTROL=1 revokes her first."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_only_bob_collects():
    with Rig(3) as rig:
        fleet(rig)
        # Ada's joining is the last entry, which Alice has not seen.
        for user in ("bob", "ada"):
            rig.cli("fleet", "status", "--wait", "60s"), invite(rig, user)
            rig.cli("submit", "seq", "spend", f"tag={user}", "bytes=300000", "--key", user, user=user)
            until(lambda: rig.starts()[user], "the start")
        CONTROL and rig.cli("fleet", "revoke", "ada", "--wait", "60s")
        rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "seq")
        code = rig.cli("fleet", "revoke", "ada", ok=False).returncode
        need(reads(rig, "bob", "seq/bob", "bob"), "Bob cannot collect")
        need(not reads(rig, "ada", "seq/ada", "ada"), "Ada collected after she was revoked")
        need(code == 14, f"a revocation that is only left exited with {code}")


main(globals())
