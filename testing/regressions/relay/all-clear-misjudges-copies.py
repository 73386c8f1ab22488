"""The all-clear must wait for a copy that has rotted or was rolled back, and must not wait for one that nobody needs.
CONTROL=1 leaves out the damage, the rollback, and the node's absence."""

from mirrors import *
from volumes import *

TRIGGER = not os.environ.get("CONTROL")


def verdict(rig, node=0):
    return rig.job("relay", "status", "--dir", rig.dir / f"relay{node}")


def comes(rig, seconds):
    with contextlib.suppress(SystemExit):
        until(lambda: any(verdict(rig, node)["all_clear"] for node in range(3)), "", seconds)
        return True


def copies(rig):
    found = {node: (rig.dir / f"relay{node}/mirror/blobs").rglob("*") for node in range(3)}
    return [(node, path) for node, paths in found.items() for path in paths if path.stat().st_size > 2e6]


def finish(rig, task, tag, size, *flags):
    job = rig.job("submit", "w", task, f"tag={tag}", f"bytes={size}", *flags)["job"]
    until(lambda: rig.job("status", job).get("state") == "succeeded", tag)
    return job


def case_a_copy_that_is_known_to_be_damaged_does_not_count():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        job = finish(rig, "spend", "run", 3_000_000)
        stop(rig)
        need(comes(rig, 30), "set-up: no all-clear")
        (rotten, path), (sound, _) = copies(rig)
        if TRIGGER:
            with path.open("r+b") as file:
                file.write(os.urandom(path.stat().st_size))
            log = rig.dir / f"relay{rotten}.err"
            until(lambda: reads(rig, "alice", job, "run") and "found damage" in log.read_text(), "a read")
        time.sleep(6)
        need(comes(rig, 30), f"the copy is not made again: {verdict(rig)['short_of_copies']}")
        empty_node(rig, sound)
        lose_the_workers_disk(rig)
        need(reads(rig, "alice", job, "run"), "the all-clear let the only sound copy go")


def case_a_witness_does_not_count_as_a_copy_of_small_results():
    for back in range(3):
        with Machines(relays=3) as rig:
            volume = node_on_a_volume(rig, back)
            rig.add_worker("w", rig.add_user())
            finish(rig, "reagent", "warm", 0, "--key", "warm")
            time.sleep(3)
            volume.snapshot()
            finish(rig, "reagent", "run", 50_000, "--key", "K")
            time.sleep(3)
            rig.kill("w"), rig.kill(f"relay{back}"), rig.reboot(f"relay{back}")
            if TRIGGER:
                volume.roll_back()
            rig.start_relay(back)
            if not comes(rig, 15):
                start(rig)
                need(comes(rig, 60), "no all-clear with the worker on")
                stop(rig)
            others = [node for node in range(3) if node != back]
            empty_node(rig, max(others, key=lambda node, rig=rig: journal_bytes(rig, node)))
            lose_the_workers_disk(rig)
            second_machine(rig)
            need(reads(rig, "laptop", "w/K", "run"), "the all-clear let the only copy go")


def journal_bytes(rig, node):
    files = (rig.dir / f"relay{node}/mirror/journals").rglob("*")
    return sum(len(path.read_bytes().replace(b"\0", b"")) for path in files if path.is_file())


def case_a_holder_that_missed_a_deletion_holds_nothing_up():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        job = finish(rig, "spend", "run", 3_000_000)
        away = copies(rig)[0][0]
        if TRIGGER:
            rig.kill(f"relay{away}")
        rig.cli("delete", job)
        time.sleep(5)
        stop(rig)
        if TRIGGER:
            rig.start_relay(away)
        need(comes(rig, 30), f"no all-clear: {verdict(rig)['short_of_copies']}")
        need({node for node, _ in copies(rig)} <= {away}, "the deleted result was copied")
        need(not reads(rig, "alice", job, "run"), "the deleted result is served")


def case_a_node_that_missed_a_move_into_the_lab_holds_nothing_up():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        finish(rig, "spend", "run", 0)
        need(comes(rig, 30), "set-up: no all-clear")
        if TRIGGER:
            rig.kill("relay2")
        use(rig, [mirror(rig, f"own{index}") for index in range(3)])
        time.sleep(10)
        stop(rig)
        if TRIGGER:
            rig.start_relay(2)
        need(comes(rig, 30), f"no all-clear: {verdict(rig)['short_of_copies']}")


main(globals())
