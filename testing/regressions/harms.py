"""A home with an older copy, `old`, and a sheet without keys that the copy knows nothing of."""

from plates import jobs
from steps import *
from synchronised import CONTROL

RESTORE = "rm -r alice; cp -a old alice"
MACHINES = ("alice", "alice" if CONTROL else "old")


def sheet_of(rig, tags, name="sheet.csv"):
    return rig.sheet(["worker,task,tag"] + [f"w,spend,{tag}" for tag in tags], name)


def back_up(rig):
    subprocess.run("rm -rf old; cp -a alice old", shell=True, cwd=rig.dir, check=True)


def backed_up(rig):
    rig.add_worker("w", rig.add_user()), rig.cli("run", "w", "spend", "tag=earlier")
    back_up(rig)
    return sheet_of(rig, "abb")


def do(rig, harm):
    if not CONTROL:
        subprocess.run(harm, shell=True, cwd=rig.dir, check=True)


def need_starts(rig, **wanted):
    starts = {tag: rig.starts()[tag] for tag in wanted}
    need(starts == wanted, f"the rows started {starts} times, and not {wanted}")


def need_to_be_stopped(rig, advice, *command, user="alice"):
    done = rig.cli("batch", *command, user=user, ok=False)
    need(done.returncode == 1 and advice in done.stderr, f"it exited {done.returncode}: {done.stderr}")


def rows(rig, *command, user="alice"):
    return jobs(rig.cli("batch", *command, user=user))
