"""A run with `--again` is cut short. Its folder is renamed, and it is resumed. CONTROL=1: it is not renamed."""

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


def case_the_unsent_rows_run():
    with Rig() as rig:
        lab(rig)
        sheet = plate(rig, "p1", "abcdefgh", padding=8 << 20)
        first = jobs(rig.cli("batch", sheet))
        rig.processes["w"].send_signal(signal.SIGSTOP)
        need(
            rig.cli("batch", sheet, "--again", "--wait", "8s", ok=False).returncode == 14,
            "it was not cut short",
        )
        rig.processes["w"].send_signal(signal.SIGCONT)
        if not CONTROL:
            (rig.dir / "p1").rename(rig.dir / "p1-redo")
        done = rig.cli("batch", sheet if CONTROL else "p1-redo/plate.csv")
        old = set(first) & set(jobs(done))
        need(
            not old,
            f"{len(old)} of 8 rows got the jobs from before --again, and it said {done.stderr.strip()!r}",
        )


main(globals())
