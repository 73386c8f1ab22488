"""An Illumina sheet has a label in brackets between its samples."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_no_row_is_dropped_in_silence():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        label = "# Plate 2," if CONTROL else "[Plate 2],"
        sheet = rig.sheet(
            [
                "[Header],",
                "Workflow,GenerateFASTQ",
                "[Data],",
                "Sample_ID,index",
                "S1,ACGT",
                label,
                "S2,TTGA",
                "S3,GGCA",
            ]
        )
        done = rig.cli(
            "batch",
            sheet,
            "--worker",
            "w",
            "--task",
            "reagent",
            "--column",
            "tag=Sample_ID",
            "--key",
            "run7-{Sample_ID}",
            ok=False,
        )
        need(
            len(rig.starts()) == 3 or done.returncode or "Plate 2" in done.stderr,
            f"exit 0, only {list(rig.starts())} ran, and it said {done.stderr!r}",
        )


main(globals())
