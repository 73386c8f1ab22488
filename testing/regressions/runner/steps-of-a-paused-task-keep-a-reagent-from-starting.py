"""Steps that wait for a pause, or for their task's slot, hold up no other task.

The worker has a disk of 400 MiB. Twelve steps each take 200 kB from another worker, and their task reserves 50 MiB.
CONTROL=1 has them take the same file from their own worker.
"""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def starts_beside_steps(is_paused):
    with Rig() as rig:
        disk, alice = rig.small_disk(400), rig.add_user()
        tasks = (
            shell_task("make", "head -c 200000 /dev/urandom > x")
            + shell_task("align", "sleep 300", "data", more='reserve = "50MiB"\nslots = 1')
            + shell_task(
                "sequence", f"echo FC1 >> {rig.counter}", more='reserve = "60MiB"\nrequire_key = true'
            )
        )
        rig.add_worker("w", alice, tasks=tasks, under=disk)
        rig.add_worker("v", alice, tasks=tasks)
        source = "w" if CONTROL else "v"
        rig.cli("run", source, "make", "--key", "A")
        if is_paused:
            rig.cli("worker", "pause", "--dir", rig.folders["w"], "--task", "align")
        rows = [f"w,align,S{n},sealrun://{source}/A/x" for n in range(12)]
        rig.cli("batch", rig.sheet(["worker,task,key,data", *rows]), "--leave")
        time.sleep(4)
        job = rig.job("run", "w", "sequence", "--key", "FC1", "--wait", "20s")
        free = shutil.disk_usage(disk).free >> 20
        rig.cli("worker", "stop", "--kill", "--dir", rig.folders["w"], ok=False)
        need(
            job["state"] == "succeeded",
            f"{free} MiB are free, and the reagent is {job['state']}: {job['waiting']}",
        )


def case_the_steps_task_is_paused():
    starts_beside_steps(True)


def case_the_steps_task_is_at_its_slots():
    starts_beside_steps(False)


main(globals())
