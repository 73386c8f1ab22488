"""A reagent's result outlasts rot and a new disk, although its worker was told to stop while it ran.

CONTROL=1 stops it just after the run."""

from chores import *


def copies(rig):
    found = {node: (rig.dir / f"relay{node}/mirror/blobs").rglob("*") for node in nodes(rig)}
    whole = ((node, path) for node, paths in found.items() for path in paths if not path.suffix)
    return [(node, path) for node, path in whole if path.stat().st_size > 2e6]


def case_a_reagents_result_outlasts_rot_and_a_new_disk():
    with site() as rig:
        job = rig.cli("submit", "w", "reagent", "tag=FC1", "seconds=3", "bytes=3000000", "--key", "FC1")
        job = job.stdout.strip()
        until(lambda: rig.starts()["FC1"], "the start")
        if CONTROL:
            until(lambda: rig.job("status", job).get("state") == "succeeded", "the run")
        rig.cli("worker", "stop", "--wait", "--dir", "w")
        first = copies(rig)
        expect_set_up(len(first) == 2, "the result has not just two holders")
        (_, path), (sound, _) = first
        with path.open("r+b") as file:
            byte = os.pread(file.fileno(), 1, 1_500_000)
            os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), 1_500_000)
        # The mirrors' time to make a spare copy, which the all-clear does not wait for.
        time.sleep(10)
        until(lambda: is_all_clear(rig), "the all-clear", 60)
        replace_disk(rig, sound)
        rig.cli("fetch", job, "--out", "got", "--wait", "25s", ok=False)
        need(rig.intact("FC1", "got"), "the all-clear let the mirrors' last sound copy go")


main(globals())
