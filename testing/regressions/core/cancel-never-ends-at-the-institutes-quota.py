#!/usr/bin/env python3
"""A fleet's worker has the lab's own mirrors. Another worker takes its institute to `--storage`. A user cancels a queued reagent."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_cancelled_job_gets_its_outcome():
    with Rig(relays=1) as rig:
        node = rig.dir / "relay0"
        rig.ca_flags = [
            "--token",
            rig.cli("relay", "token", "create", "--dir", node, "oxford").stdout.strip(),
        ]
        fleet(rig)
        own = []
        for name in ("m0", "m1", "m2"):
            rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
            until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "a mirror's address")
            own.append((rig.dir / f"{name}.out").read_text().split()[0])
        enrol(rig, "own", "own")
        config = rig.dir / "own/worker.toml"
        config.write_text(f"mirrors = {json.dumps(own)}\n{config.read_text()}{rig.counted_tasks()}")
        rig.start_worker("own")
        rig.cli("run", "own", "reagent", "tag=FC0", "--key", "FC0", "--wait", "30s")
        rig.cli("worker", "pause", "--dir", rig.dir / "own")
        rig.cli("submit", "own", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        rig.cli("run", "seq", "spend", "tag=large", "bytes=3000000")
        rig.cli(
            "relay", "token", "quota", "--dir", node, "oxford", "--storage", "2GiB" if CONTROL else "2MiB"
        )
        time.sleep(12)
        rig.job("cancel", "own/FC1", "--wait", "30s")
        job = rig.job("status", "own/FC1")
        queued = json.loads(rig.cli("worker", "status", "--dir", rig.dir / "own", "--json").stdout)["queued"]
        need(
            job["state"] == "cancelled",
            f"30 s after its cancel the job is {job['state']} (waiting: {job['waiting']}), while the worker has {queued} queued",
        )


main(globals())
