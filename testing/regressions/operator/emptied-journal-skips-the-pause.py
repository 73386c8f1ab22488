"""The worker's journal is damaged, or missing from its backup, its machine has rebooted, and the only node's disk is lost. It begins
a new epoch as if it were a new worker, with no pause. With CONTROL=1 the journal is an old backup instead."""

from reboots import *

CONTROL = os.environ.get("CONTROL") == "1"
FC1 = ("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "15s")


def story(harm):
    with RebootRig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        second_machine(rig)
        journal = rig.dir / "w/journal"
        copy_live("cp", "-aT", journal, rig.dir / "backup")
        rig.cli(*FC1)
        rig.off("w", reboot=True)
        if CONTROL:
            shutil.rmtree(journal), (rig.dir / "backup").rename(journal)
        else:
            harm(journal)
        empty_node(rig, 0)
        start(rig)
        again = rig.job(*FC1, user="laptop")
        need(
            rig.starts()["FC1"] == 1,
            f"FC1 ran {rig.starts()['FC1']} times, and nothing was paused: {again['state']}",
        )
        return again["waiting"]


def case_one_bad_byte_in_the_first_entry():
    def harm(journal):
        segment = max(
            (it for it in journal.iterdir() if it.name not in ("marks", "reserve") and any(it.read_bytes())),
            key=lambda it: it.stat().st_size,
        )
        data = bytearray(segment.read_bytes())
        data[100] ^= 1
        segment.write_bytes(data)

    return story(harm)


def case_the_journal_is_missing():
    return story(shutil.rmtree)


main(globals())
