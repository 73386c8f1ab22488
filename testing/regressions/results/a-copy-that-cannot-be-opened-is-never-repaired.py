"""The worker's copy of a result gives EIO at `open`, as a damaged inode does. CONTROL=1 damages its contents instead."""

from steps import *


def case_a_lost_copy_is_made_again_although_the_workers_own_cannot_be_opened():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.job("run", "w", "reagent", "tag=run", "bytes=3000000", "--key", "K")
        holders = lambda: [
            index
            for index in range(3)
            if any(
                path.stat().st_blocks * 512 > 3e6
                for path in (rig.dir / f"relay{index}/mirror/blobs").rglob("*")
            )
        ]
        path = max((rig.folders["w"] / "blobs").iterdir(), key=lambda path: path.stat().st_size)
        if os.environ.get("CONTROL") == "1":
            path.write_bytes(bytes(path.stat().st_size))
        else:  # Only this file: a new one under another name would work.
            inject = f"strace -f -qq -o /dev/null -P {path} -e trace=open,openat -e inject=open,openat:error=EIO -p"
            rig.processes["strace"] = subprocess.Popen([*inject.split(), str(rig.processes["w"].pid)])
            time.sleep(1)
        empty_node(rig, holders()[0])
        end = time.monotonic() + 45
        while len(holders()) < 2:
            tries = (rig.dir / "w.err").read_text().count("cannot read a stored blob")
            need(
                time.monotonic() < end,
                f"45 s after a mirror's disk was replaced, only mirror {holders()} has the result; the worker has tried its own copy {tries} times",
            )
            time.sleep(1)


if __name__ == "__main__":
    main(globals())
