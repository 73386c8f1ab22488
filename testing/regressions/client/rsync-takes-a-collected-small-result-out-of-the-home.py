"""A small result is handed over in the second in which the home was copied, and `rsync -au` brings that copy back.
A week passes. With CONTROL=1 the copy is a second older."""

import sealrun
from steps import *
from synchronised import date_alike, rsync


def case_the_home_keeps_every_result():
    with Rig() as rig:
        home, laptop, folder = rig.dir / "alice", rig.dir / "laptop", rig.dir / "w"
        rig.add_worker("w", rig.add_user(), env=fake_clock(rig))
        rig.cli("worker", "pause", "--dir", folder)
        with sealrun.Client(home) as client:
            keyed = client.submit("w", "reagent", {"tag": "FC1"}, key="FC1").job
            rsync(home, laptop), rig.cli("worker", "resume", "--dir", folder)
            until(lambda: "succeeded" in rig.cli("jobs").stdout, "the outcome", 60)
            date_alike(laptop, home), rsync(laptop, home, "--inplace")
            need(client.wait(keyed).stdout == "done FC1\n", "set-up: no result")
        rig.cli("worker", "pause", "--dir", folder)
        keyless = rig.job("submit", "w", "spend", "tag=S1")["job"]
        rsync(home, laptop), rig.cli("worker", "resume", "--dir", folder)
        need(rig.cli("wait", keyless).stdout == "done S1\n", "set-up: no result")
        date_alike(laptop, home), rsync(laptop, home), rsync(home, laptop)
        rig.cli("worker", "pause", "--dir", folder)
        with sealrun.Client(home) as client:
            returned = client.submit("w", "spend", {"tag": "S2"}).job
            rsync(home, laptop), rig.cli("worker", "resume", "--dir", folder)
            need(client.wait(returned).stdout == "done S2\n", "set-up: no result")
        date_alike(laptop, home), rsync(laptop, home), rsync(home, laptop)
        pass_days(rig, 9)
        said = {it: rig.job("wait", it, "--wait", "20s") for it in (keyed, keyless, returned)}
        gone = [(it["key"], it["state"], it["expired"]) for it in said.values() if not it.get("stdout")]
        need(not gone, f"collected results are gone: {gone}")


main(globals())
