"""A lab has two mirrors. After a power cut one is dead, and the other cannot show that it was not restored. The queue is
kept, and runs once the owner has resumed it. CONTROL=1 does not reboot the survivor."""

from reboots import *
from sites import end_pauses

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
        rig.cli("submit", "w", "reagent", "tag=queued", "--key", "queued")
        rig.off("w"), rig.kill("m1"), rig.off("m0", reboot=TRIGGER)
        rig.let_end("long")
        mirror("m0"), rig.start_worker("w")
        time.sleep(4)
        mirrors("--declare-dead", own[1]), mirrors("--use", own[0])
        if TRIGGER:
            pauses = lambda: rig.cli("worker", "status", "--dir", "w", "--json", ok=False).stdout
            until(lambda: json.loads(pauses() or "{}").get("pauses"), "the pause", 60)
            job = rig.job("wait", "w/queued", "--wait", "5s")
            need(job["state"] == "accepted" and not rig.starts()["queued"], f"during the pause it is {job}")
            end_pauses(rig, "w")
        rig.cli("wait", "w/queued", "--wait", "60s")
        need(rig.starts() == {"long": 1, "queued": 1}, f"the starts are {rig.starts()}")


main(globals())
