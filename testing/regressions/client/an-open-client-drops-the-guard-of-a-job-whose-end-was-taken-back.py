"""A tool that writes in place takes a keyless job's outcome back from under an open client, which later begins a new
segment. Nobody has seen that job's end. With CONTROL=1 the copy is a second older."""

import sealrun
from steps import *
from synchronised import date_alike, rsync


def case_a_repeat_is_stopped():
    with Rig() as rig:
        home, laptop = rig.dir / "alice", rig.dir / "laptop"
        rig.add_worker("w", rig.add_user(), tasks=QC), rig.cli("worker", "pause", "--dir", rig.folders["w"])
        with sealrun.Client(home) as client:
            client.submit("w", "spend", {"tag": "S1"})
            rsync(home, laptop), rig.cli("worker", "resume", "--dir", rig.folders["w"])
            [segment] = home.glob("outbox/*@*")
            until(lambda: b"done S1" in segment.read_bytes(), "the outcome", 60)
            date_alike(laptop, home), rsync(laptop, home, "--inplace")
            for _ in range(4):
                client.run("w", "qc")
        rig.cli("run", "w", "spend", "tag=S1", ok=False)
        need(rig.starts()["S1"] == 1, f"S1 started {rig.starts()['S1']} times")


main(globals())
