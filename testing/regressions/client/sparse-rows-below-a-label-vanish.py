"""An Illumina sheet has a label in brackets among its samples, whose rows fill only two of their four cells."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_no_row_is_dropped_in_silence():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        note = "x" if CONTROL else ""
        rows = [
            "[Data],,,",
            "Sample_ID,Sample_Name,index,Description",
            f"S1,,ACGT,{note}",
            "[Plate 2],,,",
            f"S2,,TTGA,{note}",
        ]
        flags = ["--worker", "w", "--task", "spend", "--column", "tag=Sample_ID", "--key", "r7-{Sample_ID}"]
        done = rig.cli("batch", rig.sheet(rows), *flags, ok=False)
        need(
            done.returncode or "S2" in rig.starts() or "S2" in done.stderr,
            f"it exited with 0 and ran only {list(rig.starts())}: {done.stderr.strip()!r}",
        )


main(globals())
