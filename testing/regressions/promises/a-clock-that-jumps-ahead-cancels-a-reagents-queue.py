from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_wrong_clock_cancels_no_job_and_ends_no_grant():
    """The worker's clock is a year ahead for 5 s, while a job of a user with a 90-day grant is queued."""
    with Rig() as rig:
        env, set_clock = wall_clock(rig, "+0")
        fleet(rig, env)
        rig.cli("fleet", "allow", "students", "--worker", "seq", "--task", "reagent", "--for", "90d")
        invite(rig, "ada", "--group", "students")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", "--wait", "30s", user="ada")
        rig.cli("worker", "pause", "--dir", rig.dir / "seq")
        job = rig.job("submit", "seq", "reagent", "tag=FC1", "--key", "FC1", user="ada")["job"]
        set_clock("+365d" if TRIGGER else "+0")
        time.sleep(2), rig.cli("tasks", "seq"), time.sleep(3)
        set_clock("+0")
        time.sleep(2)
        rig.cli("worker", "resume", "--dir", rig.dir / "seq")
        end = rig.job("wait", job, "--wait", "15s", user="ada")
        new = rig.job("run", "seq", "reagent", "tag=FC2", "--key", "FC2", "--wait", "15s", user="ada")
        need(
            end.get("state") == new.get("state") == "succeeded",
            f"the queued job is {end.get('state')} ({end.get('note')}), and a new one {new.get('state') or new['error']['code']}",
        )


main(globals())
