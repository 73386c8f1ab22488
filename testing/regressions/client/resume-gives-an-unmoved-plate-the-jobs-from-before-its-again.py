"""A plate with a wash is run, and run `--again` without one sample. Another plate of the template is run. The sample is
put back. Nothing moves. CONTROL=1: the template has no wash."""

from plates import *

WASH = [] if os.environ.get("CONTROL") else ["w,spend,,wash"]


def case_it_keeps_its_latest_jobs():
    def batch(name, rows, *flags):
        plate(rig, name, rows)
        lines = ["worker,task,reads,tag", *(f"w,use,{row}.fq," for row in rows), *WASH]
        return jobs(rig.cli("batch", rig.sheet(lines, f"{name}/plate.csv"), *flags))[:4]

    with Rig() as rig:
        lab(rig)
        first = batch("p1", "abcde")
        latest = batch("p1", "abcd", "--again")
        batch("p2", "abcde", "--again")
        got = batch("p1", "abcde", "--resume")
        need(got == latest, f"it got {'the jobs from before --again' if got == first else 'other jobs'}")


main(globals())
