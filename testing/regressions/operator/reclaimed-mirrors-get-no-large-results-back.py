#!/usr/bin/env python3
"""A worker's machine is suspended, and the host reclaims its data. It wakes with its disk, and `worker status` says that all is level.
Half a minute later its disk is lost."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def status(rig):
    done = rig.cli("worker", "status", "--dir", rig.folders["w"], "--json", ok=False)
    return json.loads(done.stdout) if done.returncode == 0 else {"state": None, "journal": {"mirrors": []}}


def is_level_on(rig, count):
    said = status(rig)
    rows = [(row["role"], row["state"], row["lag"]) for row in said["journal"]["mirrors"]]
    return rows == [("member", "answering", 0)] * count and said["short_of_copies"] == 0


def case_a_worker_that_returns_fills_its_mirrors_again():
    reclaim_and_return()


def case_so_does_one_that_was_wiped():
    reclaim_and_return("--wipe")


def reclaim_and_return(*flags):
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        keys = [f"FC{number}" for number in range(6)]
        for key in keys:
            rig.cli("run", "w", "reagent", f"tag={key}", "bytes=500000", "--key", key)
        time.sleep(2)
        stop(rig) if CONTROL else rig.processes["w"].send_signal(signal.SIGSTOP)
        time.sleep(8)
        for index in range(3):
            order = ["relay", "reclaim", "--dir", rig.dir / f"relay{index}", "--silent-for", "5s", "--json"]
            order += flags
            rig.cli(*order, "--confirm", json.loads(rig.cli(*order).stdout)["code"])
        start(rig) if CONTROL else rig.processes["w"].send_signal(signal.SIGCONT)
        time.sleep(30)
        until(lambda: is_level_on(rig, 3), "level")

        lose_the_workers_disk(rig)
        codes = collections.Counter(
            rig.job("fetch", f"w/{key}", "--out", key, "--wait", "15s").get("error", {}).get("code")
            for key in keys
        )
        need(
            all(rig.intact(key, key) for key in keys),
            f"the status said level, and one lost disk later the six fetches give {dict(codes)}",
        )


main(globals())
