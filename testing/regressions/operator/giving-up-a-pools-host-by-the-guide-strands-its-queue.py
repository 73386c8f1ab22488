"""The four steps of "Give up a machine or its disk", for the worker that hosted the coordinator when a pool was made.
CONTROL=1 makes the pool only after the coordinator has moved."""

from standbys import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_step_refuses_or_the_job_ends():
    with Rig() as rig:
        rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "ws0"), add_host(rig, "server")
        until(lambda: rig.cli("tasks", "ws0", ok=False).returncode == 0, "ws0 to join", 60)
        move = ("fleet", "coordinator", "server", "--wait", "60s")
        if CONTROL:
            rig.cli(*move)
        rig.cli("fleet", "pool", "cpu", "ws0", "--wait", "60s"), await_members(rig, "ws0")
        rig.cli("submit", "cpu", "spend", "tag=A", "seconds=held", "--key", "A")
        until(rig.starts, "the start", 60)

        said = rig.cli(*move).stderr
        for step in ("worker", "retire", "--dir", "hub"), ("fleet", "remove", "hub"):
            if (done := rig.cli(*step, ok=False)).returncode:
                return f"`{step[0]} {step[1]}` refuses"
            said += done.stderr
            shutil.rmtree(rig.dir / "hub", ignore_errors=True)

        rig.let_end("A")
        job = rig.job("wait", "cpu/A", "--wait", "60s")
        ran = [it["state"] for it in json.loads(rig.cli("worker", "export", "--dir", "ws0", "--json").stdout)]
        need(
            job["state"] == "succeeded",
            f"every step exited with 0, and the member has {ran}, but the job stays {job['state']} "
            f"({job['waiting']}). The steps said {said!r}",
        )


def case_a_move_to_another_fleet_is_refused_or_the_job_ends():
    with Rig() as rig:
        rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "ws0"), add_host(rig, "server")
        until(lambda: rig.cli("tasks", "ws0", ok=False).returncode == 0, "ws0 to join", 60)
        move = ("fleet", "coordinator", "server", "--wait", "60s")
        if CONTROL:
            rig.cli(*move)
        rig.cli("fleet", "pool", "cpu", "ws0", "--wait", "60s"), await_members(rig, "ws0"), rig.cli(*move)
        rig.cli("worker", "pause", "--dir", "ws0"), rig.cli("submit", "cpu", "spend", "tag=Q", "--key", "Q")

        rig.add_user("zed"), rig.cli("fleet", "init", "other", user="zed")
        ticket = rig.cli("fleet", "enrol", "hub", user="zed").stdout.strip()
        if rig.cli(
            "worker", "init", "--dir", "hub", "--fleet", ticket, user="workstation", ok=False
        ).returncode:
            return "it is refused"
        rig.kill("hub"), rig.start_worker("hub"), rig.cli("worker", "resume", "--dir", "ws0")
        job = rig.job("wait", "cpu/Q", "--wait", "45s")
        need(job["state"] == "succeeded", f"the move was let through, and the job stays {job['state']}")


main(globals())
