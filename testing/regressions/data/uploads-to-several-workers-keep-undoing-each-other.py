"""Uploads to three workers of one institute each fit in its quota, but no two together. CONTROL=1 sends them in turn."""

from steps import *

MB = 1_000_000
WAIT = os.environ.get("WAIT", "75s")


def case_they_take_turns():
    with Rig() as rig:
        relay = ("--dir", rig.dir / "relay0", "oxford")
        rig.ca_flags = [
            "--token",
            rig.cli("relay", "token", "create", *relay, "--storage", "150MiB").stdout.strip(),
        ]
        line = Line(rig, bytes_per_s=30 * MB)
        owner = rig.add_user(urls=line.urls)
        for worker in "abc":
            rig.add_worker(worker, owner, tasks=shell_task("size", 'cat "$1"/* | wc -c', "tiles"))
            rig.cli("run", worker, "spend", "tag=warm")
            (rig.dir / f"tiles-{worker}").mkdir()
            for at in range(20):
                (rig.dir / f"tiles-{worker}/{at}").write_bytes(os.urandom(5 * MB))
        runs = []
        for worker in "abc":
            runs.append(
                rig.spawn(
                    f"run-{worker}",
                    "run",
                    worker,
                    "size",
                    f"tiles=tiles-{worker}",
                    "--key",
                    "K",
                    "--wait",
                    WAIT,
                )
            )
            if os.environ.get("CONTROL"):
                runs[-1].wait()
        codes, sent = [run.wait() for run in runs], line.sent["up"] // MB
        need(
            codes == [0, 0, 0] and sent < 900,
            f"the commands exited with {codes}, after sending {sent} MB for inputs of 300 MB",
        )
        return f"{sent} MB were sent"


main(globals())
