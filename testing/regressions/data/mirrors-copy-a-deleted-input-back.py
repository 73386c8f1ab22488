"""A job is deleted while one node is down. That node returns once the worker is off. CONTROL=1 leaves it up."""

from instruments import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_mirror_that_erased_it_does_not_get_it_back():
    with Rig(relays=3) as rig:

        def holders():
            return [node for node in range(3) if whole_blobs(rig.dir / f"relay{node}/mirror/blobs")]

        rig.add_worker("w", rig.add_user(), tasks=shell_task("sum", 'md5sum < "$1"', "genome"))
        (rig.dir / "genome").write_bytes(os.urandom(3 * MB))
        rig.cli("run", "w", "sum", "genome=genome", "--key", "K")
        down = holders()[0]
        if not CONTROL:
            rig.kill(f"relay{down}")
        rig.cli("delete", "w/K")
        until(lambda: set(holders()) <= {down}, "the erasure on the nodes that are up", 60)
        stop(rig)
        if not CONTROL:
            rig.start_relay(down)
        for _ in range(30):
            need(
                set(holders()) <= {down},
                f"only node {down} missed the deletion, but nodes {holders()} have the input now",
            )
            time.sleep(1)


main(globals())
