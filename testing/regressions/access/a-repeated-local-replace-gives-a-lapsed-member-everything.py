"""A local `--replace` with no `--task` changes only a member's identity, and leaves their tasks to the roster.

Ada's timed grant has ended. The workstation gives her name to her new laptop twice. CONTROL=1 does so once."""

from sites import *


def case_her_grant_stays_ended():
    with Rig() as rig:
        fleet(rig), rig.cli("fleet", "status", "--wait", "60s"), invite(rig, "ada")
        rig.cli("run", "seq", "spend", "tag=early", user="ada")
        rig.cli("fleet", "allow", "ada", "--for", "3s", "--wait", "60s")
        until(lambda: "ada " not in rig.cli("worker", "users", "--dir", "seq").stdout, "her grant's end", 60)
        seq, new = rig.cli("worker", "address", "--dir", "seq").stdout.strip(), rig.add_user("new")
        for _ in range(1 if os.environ.get("CONTROL") == "1" else 2):
            rig.cli("worker", "allow", "--dir", "seq", "ada", new, "--replace")
            time.sleep(3)
        rig.cli("run", seq, *FC1, user="new", ok=False)
        need(not rig.starts()["FC1"], "she started a reagent after her grant's end")


main(globals())
