"""The worker's account has a limit on the size of one file, and a task with a 3 s timeout logs more than that."""

import resource

from rig import *

LIMIT = 50 << 20
TALK = shell_task(
    "talk",
    "yes 'retrying the connection to the instrument' | head -c 60000000",
    more='timeout = "3s"\nslots = 1',
)


def case_a_job_whose_log_passes_the_file_size_limit_ends():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=TALK)
        rig.kill("w")
        limit = resource.RLIM_INFINITY if os.environ.get("CONTROL") else LIMIT
        with open(rig.dir / "w.err", "ab") as log:
            rig.processes["w"] = subprocess.Popen(
                [BINARY, "worker", "run", "--dir", rig.folders["w"]],
                env=rig.env("alice"),
                stderr=log,
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (limit, limit)),
            )
        time.sleep(2)
        if rig.processes["w"].poll() == 1:
            return "it refuses to start under the limit"
        try:
            rig.cli("submit", "w", "talk", "--key", "talk")
            end = time.monotonic() + 30
            while (job := rig.job("status", "w/talk"))["state"] in (
                "accepted",
                "running",
            ) and time.monotonic() < end:
                time.sleep(1)
            need(
                job["state"] not in ("accepted", "running") or job["waiting"],
                f"30 s after its start, a job with a 3 s timeout is {job['state']}, and status gives no reason",
            )
        finally:
            rig.cli("worker", "stop", "--kill", "--dir", rig.folders["w"], ok=False)


main(globals())
