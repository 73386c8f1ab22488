"""A worker decides each call to its end, on the thread that does everything else. Nothing bounds what one costs."""

from peeking import *

CONTROL = os.environ.get("CONTROL")


def case_a_user_asks_about_keys():
    with Rig() as rig:
        fleet_with_a_hub(rig), invite(rig, "bob"), rig.cli("fleet", "status", "--wait", "60s")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", "--wait", "60s")
        key, bob = "ABCDEFGHIJK" if CONTROL else "1.1.1.1.1.1", identity_of(rig, "bob")
        with link.dial([f"--relay={rig.urls[0]}"], bob) as line:
            asker = Caller(line, bob, address_in(rig, "hub"))
            for _ in range(3):
                asker.ask(asker.own, [[58, 1, [key] * 200]] * 100)
            time.sleep(1)
            job = rig.job("run", "seq", "reagent", "tag=FC1", "--key", "FC1", "--wait", "60s")
        need(
            job.get("state") == "succeeded",
            f"after a minute the reagent is {job.get('state')}: {job.get('waiting')}",
        )


main(globals())
