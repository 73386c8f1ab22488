"""Illumina sheets with a section below their samples that holds no other sample. CONTROL=1: it is above them."""

from steps import *

FLAGS = ["--worker", "w", "--task", "spend", "--column", "tag=Sample_ID", "--key", "r7-{Sample_ID}"]


def both_run(data, other):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rows = other + data if os.environ.get("CONTROL") else data + other
        done = rig.cli("batch", rig.sheet(rows), *FLAGS, ok=False)
        need(rig.starts() == {"S1": 1, "S2": 1}, f"exit {done.returncode}: {done.stderr.strip()!r}")


def case_another_programs_table_of_the_same_samples():
    both_run(
        ["[BCLConvert_Data]", "Sample_ID,Index,Index2", "S1,ACGT,TTGA", "S2,CCGT,ATGA"],
        ["[TSO500L_Data]", "Sample_ID,Sample_Type,Index,Index2", "S1,DNA,ACGT,TTGA", "S2,DNA,CCGT,ATGA"],
    )


def case_notes_of_a_name_and_a_value():
    both_run(
        ["[Data],,,", "Sample_ID,Sample_Name,index,Description", "S1,a,,", "S2,b,,"],
        ["[Notes],,,", "Operator,Ann,,"],
    )


main(globals())
