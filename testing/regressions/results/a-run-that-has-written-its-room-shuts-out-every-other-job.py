"""A long run has written most of its `reserve`, and half of the disk is free. CONTROL=1: it has yet to write."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def under_way(rig):
    write = "head -c 100000000 /dev/zero > movie"
    wait = f"touch {rig.lab}/running; until [ -e {rig.lab}/stop ]; do sleep 0.1; done"
    tasks = shell_task("acquire", wait if CONTROL else f"{write}; {wait}", more='reserve = "110MiB"')
    tasks += shell_task("stop", f"touch {rig.lab}/stop") + shell_task("count", 'wc -c < "$1"', "sheet")
    rig.add_worker("w", rig.add_user(), tasks=tasks, under=rig.small_disk(200))
    rig.cli("submit", "w", "acquire", "--key", "A")
    until((rig.lab / "running").exists, "the run")
    return f"{shutil.disk_usage(rig.dir / 'disk').free >> 20} of 200 MiB are free, and the run has 15 MiB left to write"


def case_a_tiny_job_runs_beside_it():
    with Rig() as rig:
        room = under_way(rig)
        job = rig.job("run", "w", "stop", "--wait", "15s")
        (rig.lab / "stop").touch()
        need(job["state"] == "succeeded", f"{room}, but `stop` is {job['state']}: {job['waiting']!r}")


def case_a_request_with_a_tiny_input_is_accepted():
    with Rig() as rig:
        room = under_way(rig)
        (rig.dir / "sheet").write_text("ACGT")
        job = rig.job("submit", "w", "count", "sheet=sheet", "--ttl", "10s", "--wait", "25s")
        (rig.lab / "stop").touch()
        need(
            job["state"] in ("accepted", "running", "succeeded"),
            f"{room}, but it is {job['state']}: {job.get('note')!r}",
        )


main(globals())
