from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_left_job_never_starts_after_the_time_that_its_user_was_shown():
    """The laptop's clock was 5 minutes slow when it last saw the worker, and is right since. The worker's is always right."""
    with Rig(relays=3) as rig:
        rig.add_worker("w", far_user(rig))
        warm = [
            "faketime",
            "-f",
            "-5m" if TRIGGER else "+0",
            BINARY,
            "run",
            "w",
            "reagent",
            "tag=warm",
            "--key",
            "warm",
        ]
        subprocess.run(
            warm,
            env=rig.env("alice") | {"FAKETIME_DONT_FAKE_MONOTONIC": "1"},
            check=True,
            capture_output=True,
        )
        stop(rig)
        job = rig.job(
            "submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", "--ttl", "20s", "--wait", "18s"
        )
        sent = time.monotonic()
        need(job.get("left_until"), f"set-up: {job}")
        time.sleep(50)
        start(rig)
        time.sleep(5)
        need(
            not rig.starts()["FC1"],
            f"with --ttl 20s it started after {time.monotonic() - sent - 5:.0f} s; submitted_at {job['submitted_at']}, may_start_until {job['may_start_until']}",
        )


main(globals())
