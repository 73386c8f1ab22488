"""Plates: sheets from one template, without keys, that differ only in their input files."""

from steps import *


def lab(rig):
    """The task counts the first line of its input."""
    task = shell_task("use", f'head -n 1 "$1" >> {rig.counter}', "reads")
    rig.add_worker("w", rig.add_user(), tasks=task)


def plate(rig, folder, rows="abc", padding=0, name=None):
    """Each plate has files of the same names, with contents of its own."""
    (rig.dir / folder).mkdir(exist_ok=True)
    for row in rows:
        (rig.dir / folder / f"{row}.fq").write_text(f"{name or folder}-{row}\n" + "A" * padding)
    return rig.sheet(["worker,task,reads"] + [f"w,use,{row}.fq" for row in rows], f"{folder}/plate.csv")


def jobs(done):
    return [it["job"] for it in sorted(map(json.loads, done.stdout.splitlines()), key=lambda it: it["row"])]
