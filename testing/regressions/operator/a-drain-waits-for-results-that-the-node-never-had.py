"""`relay drain --wait` ends once the node's data has moved, although its worker goes on storing new results on the others.

The nodes are 150 ms apart, with no limit on their rate. CONTROL=1 pauses the worker's jobs once the data has moved."""

from chores import *

TASK = """[tasks.scan]
command = ["sh", "-c", "sleep $0; head -c 110000 /dev/urandom", "{seconds}", "{row}"]
params.seconds = { type = "string" }
params.row = { type = "int" }
"""


class Zones(RebootRig):
    def __init__(self):
        super().__init__(relays=4)
        self.direct, self.urls = self.urls, Line(self, rtt_s=0.15).urls

    def start_relay(self, index):
        self.node_flags = ["--advertise", self.urls[index]]
        super().start_relay(index)


def has_moved(rig, node):
    held = [{it.name for it in rig.dir.glob(f"relay{n}/mirror/blobs/*/{'?' * 32}")} for n in range(4)]
    return all(sum(blob in it for it in held) >= 3 for blob in held[node])


def case_a_busy_worker():
    with Zones() as rig:
        queued = lambda: rig.job("worker", "status", "--dir", "w")["queued"]
        rig.add_worker("w", rig.add_user(urls=rig.direct), urls=rig.direct, tasks=TASK)
        rig.cli("run", "w", "spend", "tag=warm"), stop(rig)
        config = rig.dir / "w/worker.toml"
        config.write_text("slots = 32\n" + config.read_text()), start(rig)
        until(lambda: is_all_clear(rig), "the first all-clear", 60)
        node = max(range(4), key=lambda it: metric(rig.ports[it], "mirror_live_bytes"))
        rows = [f"w,scan,{row},{random.uniform(0.2, 0.5):.3f}" for row in range(3000)]
        rig.spawn("batch", "batch", rig.sheet(["worker,task,row,seconds", *rows]), "--wait", "300s")
        until(lambda: queued() > 2000, "the queue", 60)

        command = ("relay", "drain", "--dir", f"relay{node}", "--wait")
        rig.cli(*command, "8s", ok=False)
        until(lambda: has_moved(rig, node), "two other copies of each of its results", 60)
        done, left = rig.cli(*command, "30s" if not CONTROL else "1s", ok=False), queued()
        rig.cli("worker", "pause", "--dir", "w")
        after = rig.timed(*command, "120s")
        need(
            CONTROL or done.returncode == 0,
            f"no end 30 s after its data had moved, with {left} jobs queued. It ends {after:.0f} s after a pause",
        )
        return f"{left} jobs were queued"


main(globals())
