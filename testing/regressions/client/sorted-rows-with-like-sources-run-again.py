"""Two rows without keys take files of two jobs, whose keys are `a1` and `A1`. The sheet is sorted, and run once more.
Right: each row keeps its job. CONTROL=1: the second key is `b1`."""

from plates import *

KEYS = ["a1", "b1" if os.environ.get("CONTROL") == "1" else "A1"]


def each_row_keeps_its_job(field):
    with Rig() as rig:
        lab(rig)
        sources = [rig.job("run", "w", "spend", f"tag={key}", "--key", key)[field] for key in KEYS]
        rows = [f"w,use,sealrun://w/{source}/stdout" for source in sources]
        first = jobs(rig.cli("batch", rig.sheet(["worker,task,reads", *rows])))
        second = jobs(rig.cli("batch", rig.sheet(["worker,task,reads", *reversed(rows)])))
        need(second == first[::-1], f"{len(set(second) - set(first))} rows ran again")


def case_sources_that_are_named_by_key():
    each_row_keeps_its_job("key")


def case_sources_that_are_named_by_id():
    each_row_keeps_its_job("job")


main(globals())
