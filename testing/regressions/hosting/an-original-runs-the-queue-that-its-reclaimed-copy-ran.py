"""An accepted job starts at most once, and a mirror that saw a longer journal shows that the worker's is not whole.

`w` is stopped with a queue, and its machine stays up. It is recovered elsewhere, runs the queue, and is switched off.
The host reclaims it. The original is then started and resumed. CONTROL=1 leaves out the reclaim."""

from reboots import *
from sites import *


def case_the_queue_runs_once():
    reclaim_the_copy()


def case_the_queue_runs_once_after_a_wipe():
    reclaim_the_copy("--wipe")


def reclaim_the_copy(*flags):
    with RebootRig(relays=3) as rig:
        rig.add_worker("w", rig.add_user()), rig.cli("run", "w", "spend", "tag=warm")
        rig.cli("worker", "pause", "--dir", "w")
        rig.cli("submit", "w", *FC1), rig.cli("submit", "w", "spend", "tag=plain", "--key", "plain")
        rig.off("w"), start_a_copy(rig), end_pauses(rig, "copy")
        for key in ("FC1", "plain"):
            rig.cli("wait", f"w/{key}", "--wait", "60s")
        rig.cli("worker", "stop", "--dir", "copy", ok=False), rig.kill("copy"), time.sleep(3)
        for node in [] if os.environ.get("CONTROL") == "1" else range(3):
            reclaim = ("relay", "reclaim", "--dir", f"relay{node}", "--silent-for", "1s", *flags)
            until(lambda: rig.job(*reclaim).get("code"), "set-up: the worker's silence", 60)
            rig.cli(*reclaim, "--confirm", rig.job(*reclaim)["code"])

        start(rig), time.sleep(3)
        before = dict(rig.starts())
        end_pauses(rig, "w")
        rig.cli("run", "w", "reagent", "tag=next", "--key", "next", "--wait", "30s", ok=False)
        time.sleep(3)
        need(
            max(rig.starts().values()) == 1, f"starts: {before} before the resume, {dict(rig.starts())} after"
        )


main(globals())
