"""Node 2 misses a claim, node 0 goes back to a snapshot of its disk and memory, and node 1 is down. The control restores only the disk."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_fleets_key_outlasts_a_snapshot_with_memory():
    with Machines(relays=3) as rig:
        volume = node_on_a_volume(rig, 0)
        two_instruments(rig)
        time.sleep(12)
        rig.kill("relay0"), volume.snapshot()
        memos = {it: it.read_bytes() for it in rig.memory("relay0").rglob("*") if it.is_file()}
        rig.start_relay(0)
        time.sleep(3)
        rig.kill("relay2")
        rig.cli("run", "seq", *FC1, user="ada")
        rig.kill("seq")  # It would claim the key again.
        rig.kill("relay0"), rig.kill("relay1"), volume.roll_back()
        for memo, saved in memos.items() if TRIGGER else ():
            memo.write_bytes(saved)
        rig.start_relay(0), rig.start_relay(2)
        rig.job("run", "seq2", *FC1, user="bob")
        is_turned_away(rig)


main(globals())
