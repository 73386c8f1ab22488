"""A step that names a folder gets all that is in it, also behind a link that another path has passed through.

The source publishes `results/reads -> ../work`, which holds three lanes. CONTROL=1 leaves the other path out.
"""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
MAKE = (
    "mkdir work results; for n in 1 2 3; do echo lane$n > work/L$n.fastq; done; ln -s ../work results/reads"
)
MERGE = 'cat "$1"/reads/*.fastq'


def merges_every_lane(more, first):
    with Rig() as rig:
        tasks = shell_task("make", MAKE + more) + shell_task("merge", MERGE, "run", "first")
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        rig.cli("run", "w", "make", "--key", "A", "--out", "A")
        need(len(list(rig.dir.glob("A/results/reads/*"))) == 3, "the source lacks a lane")
        job = rig.job("run", "w", "merge", "run=sealrun://w/A/results", f"first=sealrun://w/A/{first}")
        lanes = (job["stdout"] or "").split()
        need(
            len(lanes) == 3,
            f"the step {job['state']} with only {lanes} of 3 lanes; its note is {job['note']}",
        )


def case_another_parameter_names_a_file_behind_the_link():
    merges_every_lane("", "work/L1.fastq" if CONTROL else "results/reads/L1.fastq")


def case_another_link_leads_through_the_link():
    merges_every_lane("" if CONTROL else "; ln -s reads/L1.fastq results/first.fastq", "stdout")


main(globals())
