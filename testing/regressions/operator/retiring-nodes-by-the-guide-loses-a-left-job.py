"""The host moves the relay to new machines by hosting.md's "Add a node" and "Retire a node", while a worker is off. The guide's
"still for 15 minutes" is cut to 12 s, since nothing moves without the worker. CONTROL=1 leaves the old nodes in service."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


class Growing(Rig):
    def __init__(self, first, relays):
        super().__init__(relays=relays)
        self.active = list(range(first))

    def start_relay(self, index):
        if index in self.active:
            peers = [word for it in self.active if it != index for word in ("--peer", self.urls[it])]
            self.spawn(
                f"relay{index}",
                "relay",
                "--listen",
                f"127.0.0.1:{self.ports[index]}",
                "--dir",
                self.dir / f"relay{index}",
                *peers,
            )
            time.sleep(2)


def story(first, retired):
    with Growing(first, first + retired) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        stop(rig)
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        for old, new in zip(range(retired), range(first, first + retired), strict=True):
            rig.active.append(new), rig.start_relay(new)
            if not CONTROL:
                rig.cli("relay", "drain", "--dir", rig.dir / f"relay{old}")
                time.sleep(12)
                may_stop = lambda: rig.job("relay", "status", "--dir", rig.dir / f"relay{old}")["all_clear"]
                if not may_stop() and "w" not in rig.processes:
                    start(rig)  # The host asks the lab to switch it on.
                    until(lambda: rig.starts()["FC1"], "the left job")
                until(may_stop, "the go-ahead", 60)
                rig.kill(f"relay{old}"), rig.active.remove(old)
                forget = ("relay", "forget", "--dir", rig.dir / f"relay{new}", rig.urls[old])
                until(lambda: rig.cli(*forget, ok=False).returncode == 0, "the node to be forgotten")
        if "w" not in rig.processes:
            start(rig)
        until(lambda: rig.starts()["FC1"], "the left job")
        job = rig.job("status", "w/FC1")
        need(
            rig.starts()["FC1"] == 1,
            f"the left job never ran: {job['state']}, {job['waiting'] or job['note']}",
        )


def case_the_only_node():
    story(1, 1)


def case_two_of_three_in_turn():
    story(3, 2)


main(globals())
