"""A job is left for a worker that is off. It boots with its clock a year ahead, which is corrected 35 s later. Three mirrors have the right time.
CONTROL=1 boots with the right time."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_one_wrong_clock_does_not_expire_a_left_job():
    with Rig(relays=3) as rig:
        env, set_time = wall_clock(rig, "+0")
        fleet(rig, env), invite(rig, "bob")
        rig.cli("run", "seq", "reagent", "tag=A", "--key", "A", user="bob")
        time.sleep(2), rig.kill("seq"), time.sleep(1)
        rig.cli("submit", "seq", "reagent", "tag=B", "--key", "B", "--leave", user="bob")
        CONTROL or set_time("+365d")
        rig.start_worker("seq", env)
        time.sleep(35), set_time("+0")
        with contextlib.suppress(SystemExit):
            until(lambda: rig.starts()["B"], "the left job", 10)
        job = rig.job("status", "seq/B", user="bob")
        need(rig.starts()["B"] == 1, f"the left job is {job['state']}: {job['note']}")


main(globals())
