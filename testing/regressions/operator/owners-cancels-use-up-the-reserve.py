"""The worker's disk is full, and its owner cancels the queue with `worker cancel`. CONTROL=1: the user cancels."""

from outside import own_disk
from steps import *

JOBS = 900


def answers(rig, *args):
    try:
        command = [BINARY, *map(str, args)]
        return subprocess.run(command, env=rig.env("alice"), capture_output=True, timeout=15).returncode in (
            0,
            11,
        )
    except subprocess.TimeoutExpired:
        return False


def case_cancels_leave_room_for_a_deletion():
    with Rig() as rig:
        disk = rig.small_disk(64)
        rig.add_worker("w", rig.add_user(), under=disk)
        folder = rig.folders["w"]
        rig.cli("run", "w", "spend", "tag=big", "bytes=5000000", "--key", "big")
        rig.cli("worker", "pause", "--dir", folder)
        sheet = rig.sheet(["worker,task,key,tag"] + [f"w,reagent,K{n},t{n}" for n in range(JOBS)])
        jobs = list(map(json.loads, rig.cli("batch", sheet, "--wait", "8s", ok=False).stdout.splitlines()))
        need([it["state"] for it in jobs] == ["accepted"] * JOBS, "set-up: not all were accepted")
        own_disk.fill_with(disk / "filler")
        cancel = ["cancel"] if os.environ.get("CONTROL") else ["worker", "cancel", "--dir", folder]
        done = next((n for n, it in enumerate(jobs) if not answers(rig, *cancel, it["job"])), JOBS)
        deleted = answers(rig, "delete", "w/big")
        reserve = [it.stat().st_size for it in folder.rglob("reserve")]
        (disk / "filler").unlink()
        time.sleep(3)
        later = rig.job("status", jobs[min(done, JOBS - 1)]["job"]).get("state")
        said = f"{done} of {JOBS} cancels answered, delete answered: {deleted}, reserve {reserve}; with room again the last is {later}"
        need(done == JOBS and deleted, said)
        return said


main(globals())
