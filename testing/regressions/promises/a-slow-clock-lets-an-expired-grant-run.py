from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_an_expired_grant_runs_nothing_under_five_minutes_of_skew():
    """A grant ends while the worker is off, and the worker returns with its clock 5 minutes slow."""
    with Rig() as rig:
        env, set_clock = wall_clock(rig, "+0")
        fleet(rig, env)
        rig.cli("fleet", "allow", "students", "--worker", "seq", "--task", "reagent", "--for", "30s")
        began = time.monotonic()
        invite(rig, "ada", "--group", "students")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", "--wait", "20s", user="ada")
        rig.kill("seq")
        time.sleep(began + 45 - time.monotonic())
        set_clock("-5m" if TRIGGER else "+0")
        rig.start_worker("seq", env)
        rig.cli("run", "seq", "spend", "tag=admin", "--wait", "30s")
        job = rig.job("run", "seq", "reagent", "tag=FC1", "--key", "FC1", "--wait", "15s", user="ada")
        need(not rig.starts()["FC1"], f"15 s after her grant's end, Ada's reagent job {job.get('state')}")


main(globals())
