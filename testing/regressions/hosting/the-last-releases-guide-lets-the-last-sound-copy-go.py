"""A bit flips in one of a result's two copies. A script that was written for 0.5.0 replaces the other's disk as soon as
`may_lose_a_disk` is true. It must lose nothing, even if that means that it waits. CONTROL=1 flips none."""

from chores import *


def copies(rig):
    found = {node: (rig.dir / f"relay{node}/mirror/blobs").rglob("*") for node in nodes(rig)}
    return [(node, path) for node, paths in found.items() for path in paths if path.stat().st_size > 2e6]


def case_a_result_outlasts_a_script_that_knows_nothing_of_eject():
    with site() as rig:
        rig.cli("submit", "w", "reagent", "tag=FC1", "bytes=3000000", "--key", "FC1")
        until(lambda: rig.job("status", "w/FC1").get("state") == "succeeded", "the run")
        rig.cli("worker", "stop", "--wait", "--dir", "w")
        expect_set_up(len(copies(rig)) == 2, "the result has not just two holders")
        (_, path), (sound, _) = copies(rig)
        if not CONTROL:
            with path.open("r+b") as file:
                byte = os.pread(file.fileno(), 1, 1_500_000)
                os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), 1_500_000)
        until(lambda: is_all_clear(rig), "the all-clear", 60)
        if status(rig, sound)["may_lose_a_disk"]:
            replace_disk(rig, sound)
        rig.cli("fetch", "w/FC1", "--out", "got", "--wait", "25s", ok=False)
        need(rig.intact("FC1", "got"), "the mirrors' last sound copy has gone")


main(globals())
