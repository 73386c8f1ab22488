"""After `batch --out --retry-failed`, a row's folder must hold its new result and nothing of the failed job.

CONTROL=1 saves the retry in another folder.
"""

from retries import *


def retry(rig, unfinished):
    fails = f"echo 'out of memory' >&2; echo half > $SEALRUN_OUT/{unfinished}; exit 1"
    script = f"if [ -e {rig.lab}/broken-it ]; then {fails}; fi; echo whole > $SEALRUN_OUT/all.bam"
    lab(rig, shell_task("align", script)), mark(rig, "broken", "it")
    sheet = rig.sheet(["worker,task,key", "w,align,S1"])
    set_up(batch(rig, sheet, "--out", "results"), "failed")
    unmark(rig, "broken", "it")
    [row] = batch(rig, sheet, "--out", "other" if CONTROL else "results", "--retry-failed")
    need(row["state"] == "succeeded", f"the retry is {row['state']}: {row.get('error', {}).get('code')}")
    found = {it.name: it.read_text() for it in (rig.dir / row["out"]).iterdir()}
    need(
        found == {"all.bam": "whole\n"},
        f"it succeeded with the files {row['files']}, but its folder has {found}",
    )


def case_the_failed_job_left_another_file():
    with Rig() as rig:
        retry(rig, "part-7.bam")


def case_the_failed_job_left_half_of_the_same_file():
    with Rig() as rig:
        retry(rig, "all.bam")


main(globals())
