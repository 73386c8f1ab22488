"""A worker is off while its job is cancelled and a course's students are invited. It returns before the coordinator does."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def play(order):
    with Rig(relays=3) as rig:
        rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "w")
        until(lambda: rig.cli("tasks", "w", ok=False).returncode == 0, "w to join", 60)
        invite(rig, "bob")
        rig.cli("run", "w", "spend", "tag=first", user="bob")
        worker = rig.processes.pop("w")
        worker.terminate(), worker.wait()
        job = rig.job("submit", "w", "spend", "tag=unwanted", "--leave", user="bob")["job"]
        rig.cli("fleet", *order(job))
        for student in range(5 if CONTROL else 150):
            rig.cli("fleet", "invite", f"student{student}")
        rig.kill("hub"), rig.start_worker("w")

        def is_decided():
            status = json.loads(
                rig.cli("worker", "status", "--dir", rig.dir / "w", "--json", ok=False).stdout or "{}"
            )
            state = rig.job("status", job, user="bob").get("state")
            return status.get("pauses") or state in ("cancelled", "refused", "succeeded")

        # A worker that waits for its coordinator is right too.
        with contextlib.suppress(SystemExit):
            until(is_decided, "the worker to decide", 30)
        need(not rig.starts()["unwanted"], f"the job ran, although `fleet {order('JOB')[0]}` had succeeded")


def case_cancel():
    play(lambda job: ("cancel", "w", job))


def case_pause():
    play(lambda job: ("pause", "w"))


def case_disallow():
    play(lambda job: ("disallow", "bob"))


main(globals())
