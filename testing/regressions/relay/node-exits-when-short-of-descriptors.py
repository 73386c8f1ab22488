"""A node has no descriptor to spare for 25 s, while its mirror's log grows past the end of a segment."""

import resource

from rig import *


def case_a_node_that_is_short_of_descriptors_waits_for_one():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("qc", "head -c 90000 /dev/urandom > qc.bin"))
        rig.cli("run", "w", "spend", "tag=first")
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        batch = rig.spawn(
            "batch",
            "batch",
            rig.sheet(["worker,task,key"] + [f"w,qc,K{row}" for row in range(900)]),
            "--wait",
            "90s",
        )
        until(
            lambda: (
                json.loads(rig.cli("worker", "status", "--dir", rig.folders["w"], "--json").stdout)["queued"]
                == 900
            ),
            "the queue",
        )
        node = rig.processes["relay0"]
        usual, used = (
            resource.prlimit(node.pid, resource.RLIMIT_NOFILE),
            set(map(int, os.listdir(f"/proc/{node.pid}/fd"))),
        )
        if not os.environ.get("CONTROL"):
            resource.prlimit(
                node.pid, resource.RLIMIT_NOFILE, (min(set(range(len(used) + 1)) - used), usual[1])
            )
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        end = time.monotonic() + 25
        while node.poll() is None and batch.poll() is None and time.monotonic() < end:
            time.sleep(0.1)
        need(
            node.poll() is None,
            f"the node exited with {node.returncode}: {(rig.dir / 'relay0.err').read_text().splitlines()[-1]}",
        )
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, usual)
        need(batch.wait() == 0, "the batch did not end")


main(globals())
