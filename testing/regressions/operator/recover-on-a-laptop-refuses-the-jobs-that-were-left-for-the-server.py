"""A reagent is left for a worker whose disk has died. Its owner runs `worker recover` on a laptop with one core, as the guide
allows, and starts the folder on the server. CONTROL=1 recovers on the server."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_left_job_runs():
    cores = sorted(os.sched_getaffinity(0))
    need(len(cores) > 1, "this takes two cores")
    with Rig(relays=3) as rig:
        task = shell_task(
            "basecall", f"echo run >> {rig.counter}", more="require_key = true\nneeds = { cpus = 2 }"
        )
        rig.add_worker("w", rig.add_user(), tasks=task)
        rig.cli("run", "w", "basecall", "--key", "FC0", "--wait", "60s")
        rig.kill("w"), until(lambda: remove_the_workers_folders(rig), "the disk to go")
        rig.cli("submit", "w", "basecall", "--key", "FC1", "--leave", "--wait", "60s")

        laptop = [] if CONTROL else ["taskset", "-c", str(cores[0])]
        recover = [*laptop, BINARY, "worker", "recover", "--dir", "w", "w"]
        subprocess.run(
            recover, cwd=rig.dir, env=rig.env("alice"), check=True, capture_output=True, timeout=120
        )
        start(rig)

        job = rig.job("wait", "w/FC1", "--wait", "60s")
        need(job.get("state") == "succeeded", f"the left job is {job.get('state')}: {job.get('note')}")


main(globals())
