"""A second data section has other samples, and lacks a column that no job uses. CONTROL=1: it has that column."""

from steps import *

FLAGS = ["--worker", "w", "--task", "spend", "--column", "tag=Sample_ID", "--key", "r7-{Sample_ID}"]


def case_it_runs_or_is_named():
    more = ",Description" if os.environ.get("CONTROL") else ""
    first = ["[Data]", "Sample_ID,index,Description", "S1,ACGT,liver", "S2,CCGT,lung"]
    second = ["[Plate2_Data]", "Sample_ID,index" + more, "S3,TTGA" + more, "S4,ATGA" + more]
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        done = rig.cli("batch", rig.sheet(first + second), *FLAGS, ok=False)
        need(
            done.returncode or "S3" in rig.starts(),
            f"only {sorted(rig.starts())} ran: {done.stderr.strip()!r}",
        )


main(globals())
