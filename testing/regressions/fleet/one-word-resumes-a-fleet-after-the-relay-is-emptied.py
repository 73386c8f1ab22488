"""Every node of the relay comes back empty, twice. `fleet resume --after-gap` answers for the workers that are on and for one
that returns later. It leaves out those that rebooted, were recovered or run from a copy, and is of no use after the second loss."""

from sites import *


def gap(rig, worker):
    status = rig.cli("worker", "status", "--dir", rig.dir / worker, "--json", ok=False).stdout
    return next((it for it in json.loads(status or "{}").get("pauses", []) if it.get("waiting_for")), None)


def empty_the_relay(rig, *waiting):
    nodes = range(len(rig.ports))
    for node in nodes:
        rig.kill(f"relay{node}"), shutil.rmtree(rig.dir / f"relay{node}")
    for node in nodes:
        rig.start_relay(node)
    for worker in waiting:
        until(lambda worker=worker: len((gap(rig, worker) or {}).get("lost_mirrors", [])) == 3, worker, 90)


def warm(rig, workers):
    rig.cli("fleet", "status", "--wait", "60s")
    for worker in workers:
        rig.cli("run", worker, "spend", f"tag=warm-{worker}", "--wait", "60s")
        mirrors = lambda worker=worker: rig.job("worker", "status", "--dir", rig.dir / worker)["journal"][
            "mirrors"
        ]
        until(lambda mirrors=mirrors: [it["role"] for it in mirrors()] == ["member"] * 3, "three members", 60)


def keyed(rig, worker, key, wait="60s"):
    return rig.job("run", worker, "spend", f"tag={key}", "--key", key, "--wait", wait)["state"]


def case_the_word_covers_one_loss_and_workers_that_return_later():
    with Machines(relays=3) as rig:
        fleet_with_a_hub(rig), add_fleet_worker(rig, "late"), add_fleet_worker(rig, "rebooted")
        warm(rig, ("seq", "late", "rebooted"))
        early = rig.cli("fleet", "resume", "--after-gap", ok=False)
        need(early.returncode == 1 and "nothing was sent" in early.stderr, f"with no gap: {early.stderr!r}")
        rig.kill("late"), rig.kill("rebooted"), rig.reboot("rebooted")
        empty_the_relay(rig, "hub", "seq")
        need(keyed(rig, "seq", "A", "5s") == "accepted", "a keyed job did not wait")
        rig.cli("run", "seq", "spend", "tag=keyless", "--wait", "60s")

        said = rig.job("fleet", "resume", "--after-gap")
        need((said["rc"], said["resumed"], said["left_out"]) == (0, ["hub", "seq"], []), f"{said}")
        need(keyed(rig, "seq", "A") == "succeeded", "the keyed job still waits")
        rig.start_worker("late"), rig.start_worker("rebooted")
        # A request under the saved card would be for the epoch that ends at this start.
        online = lambda: all(it.get("state") == "serving" for it in rig.job("fleet", "status")["workers"])
        until(online, "the late workers", 90)
        need(keyed(rig, "late", "B") == "succeeded", "the word misses a worker that came back later")
        until(lambda: gap(rig, "rebooted"), "the pause of the worker that rebooted", 60)
        said = rig.job("fleet", "resume", "--after-gap")
        pause = gap(rig, "rebooted")["id"]
        left_out = [{"name": "rebooted", "reason": "its own disk may be old", "pause": pause}]
        need(said["left_out"] == left_out, f"{said}")
        need(keyed(rig, "rebooted", "C", "5s") == "accepted", "a disk that may be old went on")
        rig.cli("fleet", "resume", "rebooted", pause)
        need(keyed(rig, "rebooted", "C") == "succeeded", "its own word does not end the wait")
        rig.cli("run", "seq", *FC1[:-1], "90s")

        empty_the_relay(rig, "hub", "seq")
        rig.cli("fleet", "status", "--wait", "60s")
        need(keyed(rig, "seq", "D", "10s") == "accepted", "the word was good for a second loss")


def case_the_word_leaves_out_a_recovered_worker_and_a_copy():
    with Machines(relays=3) as rig:
        fleet_with_a_hub(rig), add_fleet_worker(rig, "copied")
        warm(rig, ("seq", "copied"))
        rig.kill("seq"), rig.kill("copied")
        shutil.rmtree(rig.dir / "seq")
        rig.cli("worker", "recover", "--dir", rig.dir / "seq", "seq")
        (rig.dir / "copied").rename(rig.dir / "original")
        subprocess.run(["cp", "-a", rig.dir / "original", rig.dir / "copied"], check=True)
        rig.start_worker("seq"), rig.start_worker("copied")
        warm(rig, ("seq", "copied"))
        empty_the_relay(rig, "hub", "seq", "copied")
        said = rig.job("fleet", "resume", "--after-gap")
        reasons = {it["name"]: it["reason"] for it in said["left_out"]}
        need(reasons == {"seq": "it was recovered", "copied": "its folder is a copy"}, f"{said}")
        rig.cli("fleet", "status", "--wait", "60s")
        need(
            [bool(gap(rig, it)) for it in ("hub", "seq", "copied")] == [False, True, True],
            "the wrong pauses ended",
        )


main(globals())
