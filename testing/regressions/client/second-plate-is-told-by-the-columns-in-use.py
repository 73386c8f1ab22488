"""Later data sections. CONTROL=1 leaves out what sets each apart."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
FIRST = ["[Data]", "Sample_ID,index,Description", "S1,ACGT,liver", "S2,CCGT,lung"]


def batch(second, key="r7-{Sample_ID}"):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        flags = ["--worker", "w", "--task", "spend", "--column", "tag=Sample_ID", "--key", key]
        done = rig.cli("batch", rig.sheet(FIRST + second), *flags, ok=False)
        return done.returncode, sorted(rig.starts()), done.stderr.strip()


def case_another_table_of_the_same_samples_is_no_plate():
    heading = "Comment" if CONTROL else "Description"
    _, ran, said = batch(["[Cloud_Data]", f"Sample_ID,{heading},ProjectName", "S1,,P1", "S2,,P1"])
    need(ran == ["S1", "S2"], f"{ran} ran: {said!r}")


def case_a_plate_with_a_column_of_its_own_runs_or_is_named():
    heading = "index" if CONTROL else "I7_Index_ID"
    code, ran, said = batch(["[Plate2_Data]", f"Sample_ID,{heading}", "S3,TTGA", "S4,ATGA"])
    need(code or "S3" in ran, f"only {ran} ran: {said!r}")


def case_a_plate_that_lacks_a_used_column_is_named():
    more = ",Description" * CONTROL
    second = ["[Plate2_Data]", "Sample_ID,index" + more, "S3,TTGA" + more, "S4,ATGA" + more]
    code, ran, said = batch(second, "{Sample_ID}-{Description}")
    need(code or "S3" in ran, f"only {ran} ran: {said!r}")


main(globals())
