"""A worker has 3,600 users. The one whose address sorts last asks the mirrors for a result while it is off."""

from concurrent.futures import ThreadPoolExecutor

from outside import wire
from outside.session import from_text
from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_every_user_can_collect_while_the_worker_is_off():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        homes = {f"home{index}": from_text(rig.add_user(f"home{index}")) for index in range(100)}
        user = max(homes, key=homes.get)
        rig.add_colleague(user)

        def allow(index):
            address = wire.Party(os.urandom(32), os.urandom(32)).text
            rig.cli("worker", "allow", "--dir", rig.folders["w"], f"user{index}", address)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(allow, range(3600 if TRIGGER else 100)))
        job = rig.cli(
            "submit", "w", "reagent", "tag=FC1", "bytes=3000000", "--key", "FC1", user=user
        ).stdout.strip()
        until(lambda: rig.job("status", job, user=user)["state"] == "succeeded", "the outcome")
        time.sleep(3)
        stop(rig)
        done = rig.cli("fetch", job, "--out", "out", "--wait", "15s", user=user, ok=False)
        need(rig.intact("FC1", "out"), f"the mirror does not serve it: {done.stderr.strip()[-200:]!r}")


main(globals())
