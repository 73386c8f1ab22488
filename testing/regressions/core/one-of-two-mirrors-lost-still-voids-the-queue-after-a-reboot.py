"""A lab has two mirrors. After a power cut one is dead, and the other is intact. That one could have been restored,
so the queue waits for the owner's word."""

from reboots import *

TRIGGER = not os.environ.get("CONTROL")


def case_the_queue_outlasts_one_of_two_mirrors():
    with RebootRig(relays=1) as rig:
        rig.add_worker("w", rig.add_user())
        mirror = lambda name: rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
        mirrors = lambda *flags: rig.cli("worker", "mirrors", "--dir", rig.folders["w"], *flags, ok=False)
        own = []
        for name in "m0", "m1":
            mirror(name)
            until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "a mirror's address")
            own.append((rig.dir / f"{name}.out").read_text().split()[0])
        mirrors("--use", own[0], "--use", own[1])
        rows = lambda: [row.split()[0] for row in mirrors().stdout.splitlines()[1:]]
        until(lambda: sorted(rows()) == sorted(own), "the move", 60)
        rig.cli("submit", "w", "reagent", "tag=long", "seconds=held", "--key", "long")
        until(lambda: rig.starts()["long"], "the long job to start")
        rig.cli("worker", "pause", "--task", "spend", "--dir", rig.folders["w"])
        for key in "queued", "unwanted":
            rig.cli("submit", "w", "reagent", f"tag={key}", "--key", key)
        keyless = rig.job("submit", "w", "spend", "tag=keyless")["job"]
        rig.off("w"), rig.kill("m1"), rig.off("m0", reboot=TRIGGER)
        rig.let_end("long")
        mirror("m0"), rig.start_worker("w")
        time.sleep(4)
        mirrors("--declare-dead", own[1]), mirrors("--use", own[0])
        pauses = rig.job("worker", "resume", "--task", "spend", "--dir", rig.folders["w"])["pauses"]
        if TRIGGER:
            rig.kill("w"), rig.start_worker("w")
            job = rig.job("cancel", "w/unwanted")
            need((job["state"], job["started"]) == ("interrupted", None), f"a cancel gives {job}")
            time.sleep(8)
            need(dict(rig.starts()) == {"long": 1}, f"without the owner's word: {dict(rig.starts())}")
            rig.cli("worker", "resume", pauses[0]["id"], "--dir", rig.folders["w"])
        for name in "w/queued", keyless:
            job = rig.job("wait", name, "--wait", "30s")
            need(job["state"] == "succeeded", f"{name} is {job['state']}, started: {job['started']}")
        need(set(rig.starts().values()) == {1}, f"runs: {dict(rig.starts())}")


main(globals())
