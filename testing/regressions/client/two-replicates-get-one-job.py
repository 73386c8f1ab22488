"""Two plates of one template each have a replicate of `a`. The first drops a row. CONTROL=1: the second has none."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def lab(rig):
    """The task counts the first line of its input."""
    task = shell_task("use", f'head -n 1 "$1" >> {rig.counter}', "reads")
    rig.add_worker("w", rig.add_user(), tasks=task)


def plate(rig, folder, rows, padding=0):
    """Each folder has files of the same names, with contents of its own."""
    (rig.dir / folder).mkdir(exist_ok=True)
    for name in rows:
        (rig.dir / folder / f"{name}.fq").write_text(f"{folder}-{name}\n" + "A" * padding)
    return rig.sheet(["worker,task,reads"] + [f"w,use,{name}.fq" for name in rows], f"{folder}/plate.csv")


def jobs(done):
    return [it["job"] for it in sorted(map(json.loads, done.stdout.splitlines()), key=lambda it: it["row"])]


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
