"""A confirmed `fleet revoke ADDRESS` ends that identity's access, even if it was allowed locally.

Ada borrows a laptop, to which `seq` gives her name with `worker allow --replace`. It is stolen, and the fleet revokes its address.
CONTROL=1 allows that laptop under a name of its own."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_laptop_is_shut_out():
    with Rig() as rig:
        fleet(rig), rig.cli("fleet", "status", "--wait", "60s"), invite(rig, "ada")
        laptop = rig.add_user("laptop")
        seq = rig.cli("worker", "address", "--dir", "seq").stdout.strip()
        who = ("guest", laptop) if CONTROL else ("ada", laptop, "--replace")
        rig.cli("worker", "allow", "--dir", "seq", *who)
        rig.cli("run", seq, "spend", "tag=own", "bytes=300000", "--key", "own", user="laptop")

        rig.cli("fleet", "revoke", laptop, "--wait", "60s")
        time.sleep(12)
        rig.cli("run", seq, *FC1, user="laptop", ok=False)
        wrong = {
            "started a reagent": rig.starts()["FC1"],
            "fetched a result": reads(rig, "laptop", f"{seq}/own", "own"),
        }
        done = " and ".join(it for it in wrong if wrong[it])
        need(not done, f"after every worker had confirmed its revocation, the laptop {done}")


main(globals())
