"""Two plates of one template each have a replicate of `a`. The first drops a row. CONTROL=1: the second has none."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_each_replicate_has_a_job():
    with Rig() as rig:
        lab(rig)
        first = jobs(rig.cli("batch", plate(rig, "p1", "aabcde")))
        rig.cli("batch", plate(rig, "p2", "abcd"), "--again")
        rig.cli("batch", plate(rig, "p2", "abcd" if CONTROL else "aabcd"), "--resume")
        done = rig.cli("batch", plate(rig, "p1", "aabcd"), "--resume", "--out", "results")
        now = [it[:6] for it in jobs(done)]
        need(
            sorted(jobs(done)[:2]) == sorted(first[:2]) and jobs(done)[2:] == first[2:5],
            f"the rows had {[it[:6] for it in first[:5]]}, and now have {now}",
        )


main(globals())
