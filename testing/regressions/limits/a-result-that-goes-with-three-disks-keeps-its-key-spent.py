"""A worker and the two holders of its small result lose their disks, before the third mirror has copied it. The result is
whole or is said to be gone, and the reagent does not run again. CONTROL=1 spares one holder."""

from sites import *

SIZE = 50_000


def stored(rig, node):
    """Room that is only set aside reads as zeros."""
    files = (it for it in (rig.dir / f"relay{node}/mirror").rglob("*") if it.is_file())
    return sum(len(it.read_bytes().replace(b"\0", b"")) for it in files)


def case_the_loss_is_told_and_nothing_reruns():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        rig.cli("submit", "w", "reagent", "tag=FC1", f"bytes={SIZE}", "--key", "FC1")
        until(lambda: rig.job("status", "w/FC1")["state"] == "succeeded", "the outcome")
        time.sleep(15)
        rig.kill("w")
        sizes = [stored(rig, node) for node in range(3)]
        holders = [node for node in range(3) if sizes[node] > min(sizes) + SIZE / 2]
        expect_set_up(len(holders) == 2, f"the result has {len(holders)} holders")
        lost = holders[:1] if os.environ.get("CONTROL") else holders
        for node in lost:
            rig.kill(f"relay{node}"), shutil.rmtree(rig.dir / f"relay{node}")
        for node in lost:
            rig.start_relay(node)
        lose_the_workers_disk(rig)
        done = rig.cli("fetch", "w/FC1", "--out", "out", "--wait", "30s", user="laptop", ok=False)
        if not rig.intact("FC1", "out"):
            need(not os.environ.get("CONTROL"), "the result is gone, although a holder lives")
            need(
                done.returncode and "lost" in done.stderr, f"`fetch` exited {done.returncode}: {done.stderr}"
            )
        end_pauses(rig, "w")
        rig.cli("run", "w", "reagent", "tag=FC1", f"bytes={SIZE}", *FC1[2:], user="laptop", ok=False)
        rig.cli("run", "w", "reagent", "tag=next", "--key", "next", "--wait", "60s", user="laptop")
        started_once(rig)


main(globals())
