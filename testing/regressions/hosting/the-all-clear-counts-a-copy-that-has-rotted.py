"""A bit flips in one of a result's two copies. The other's disk is replaced as the guide says. CONTROL=1 flips none."""

from chores import *


def copies(rig):
    found = {node: (rig.dir / f"relay{node}/mirror/blobs").rglob("*") for node in nodes(rig)}
    return [(node, path) for node, paths in found.items() for path in paths if path.stat().st_size > 2e6]


def case_a_result_outlasts_a_disk_that_goes_by_the_guide():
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
        eject(rig, sound), replace_disk(rig, sound)
        rig.cli("fetch", "w/FC1", "--out", "got", "--wait", "25s", ok=False)
        need(rig.intact("FC1", "got"), "the guide let the mirrors' last sound copy go")


def case_no_disk_is_ejected_while_a_node_cannot_read():
    with site() as rig:
        eject(rig, 0)
        rig.off("relay1")
        done = rig.cli("relay", "eject", "--dir", rig.dir / "relay0", "--wait", "3s", ok=False)
        need(done.returncode == 14 and "cannot go yet" in done.stderr, f"with a node down: {done}")
        done = rig.cli("relay", "eject", "--dir", rig.dir / "relay1", ok=False)
        need(done.returncode == 1 and "start it" in done.stderr, f"on a node that is down: {done}")


main(globals())
