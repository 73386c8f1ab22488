"""A move to the lab's own mirrors ends although a node died while it held a left job, which has since run.
CONTROL=1 lets the node die after that job has run."""

from mirrors import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_one_node_of_three_is_down():
    with Rig(relays=3) as rig:
        disk = rig.small_disk(200)
        task = shell_task("take", f"echo FC1 >> {rig.counter}", "data")
        rig.add_worker("w", rig.add_user(), tasks=task, under=disk)
        rig.cli("run", "w", "spend", "tag=warm"), rig.cli("tasks", "w")
        stop(rig)
        (rig.dir / "reads").write_bytes(os.urandom(20 << 20))
        rig.cli("submit", "w", "take", "data=reads", "--key", "FC1", "--leave")

        # The lack of room only keeps the job on the mirrors for a moment, as a long download would.
        (disk / "other").write_bytes(bytes(170 << 20))
        start(rig), time.sleep(3)
        CONTROL or rig.kill("relay2")
        (disk / "other").unlink()
        rig.cli("wait", "w/FC1", "--wait", "90s"), time.sleep(10)
        CONTROL and rig.kill("relay2")

        own = [mirror(rig, f"own{index}") for index in range(3)]
        rig.cli("worker", "mirrors", "--dir", rig.folders["w"], *(f"--use={it}" for it in own))
        rows = lambda: status(rig)["journal"]["mirrors"]
        has_moved = lambda: {it["address"] for it in rows() if it["role"] == "member"} == set(own)
        with contextlib.suppress(SystemExit):
            until(has_moved, "", 60)
        if not has_moved():
            said = status(rig).get("waiting_for")
            stopped = rig.cli("worker", "stop", "--wait", "--dir", rig.folders["w"], ok=False)
            sys.exit(f"no move in 60 s: it waits for {said!r}. `stop --wait` gives {stopped.returncode}")


main(globals())
