"""The worker's account has a limit on the size of one file (LimitFSIZE=, or `fsize` in limits.conf), which is meant for its tasks."""

import resource

from rig import *

LIMIT = 50 << 20
THREE = shell_task("three", "for i in 1 2 3; do head -c 20000000 /dev/urandom > part$i; done")


def start(rig):
    limit = resource.RLIM_INFINITY if os.environ.get("CONTROL") else LIMIT
    with open(rig.dir / "w.err", "ab") as log:
        rig.processes["w"] = subprocess.Popen(
            [BINARY, "worker", "run", "--dir", rig.folders["w"]],
            env=rig.env("alice"),
            stderr=log,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (limit, limit)),
        )


def case_a_result_over_the_file_size_limit_does_not_take_the_worker_down():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=THREE)
        rig.kill("w")
        start(rig)
        time.sleep(2)
        if rig.processes["w"].poll() == 1:
            return "it refuses to start under the limit"
        rig.cli("run", "w", "spend", "tag=before", "--wait", "20s")
        # Each of its files is well under the limit.
        rig.cli("submit", "w", "three", "--key", "three")
        deaths = []
        for _ in range(4):
            time.sleep(3)
            if (code := rig.processes["w"].poll()) is not None:
                deaths.append(code)
                start(rig)
        other = rig.job("run", "w", "spend", "tag=other", "seconds=2", "--wait", "10s")
        need(
            not deaths and other["state"] == "succeeded",
            f"the worker died with {deaths} at its starts, and the next job is {other['state']}",
        )


main(globals())
