"""Two users have three plates of 384 rows, with inputs of 90 kB, waiting for a task that has `slots = 1`. Three of the worker's four
slots are idle. A third user's reagent, for another task, must still run.
CONTROL=1 gives the rows inputs of 110 kB, which are uploaded and so do not count against the queue."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_task_at_its_slots_holds_up_no_other():
    with Rig() as rig:
        slow = shell_task("slow", "sleep 600", "f", more="slots = 1")
        rig.add_worker("w", rig.add_user(), tasks=slow)
        rig.add_colleague("bob"), rig.add_colleague("cy")
        (rig.dir / "in.dat").write_bytes(os.urandom(110_000 if CONTROL else 90_000))
        for user, rows in ("alice", 768), ("bob", 384):
            sheet = rig.sheet(["worker,task,key,f"] + [f"w,slow,{user}{row}x,in.dat" for row in range(rows)])
            wait = "120s" if CONTROL or user == "alice" else "20s"
            rig.cli("batch", sheet, "--leave", "--wait", wait, user=user, ok=False)
        status = rig.job("worker", "status", "--dir", rig.folders["w"])
        expect_set_up(status["queued"] > 1100 and status["running"] == 1, f"{status}")
        job = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s", user="cy")
        doctor = rig.cli("doctor", "--dir", rig.folders["w"], ok=False).returncode
        rig.cli("worker", "stop", "--kill", "--dir", rig.folders["w"])
        need(
            job["state"] == "succeeded",
            f"the reagent is {job['state']} ({job['waiting']}), with {status['queued']} queued and 1 of {status['slots']} "
            f"slots in use; the worker's waiting_for is {status['waiting_for']}, and doctor exits with {doctor}",
        )


main(globals())
