"""A worker's machine loses power amid a sheet of short jobs, whose starts were committed ahead.
CONTROL=1 gives their task its own `slots`."""

from aftermath import *

ROWS = 100


def case_every_outcome_is_true():
    # Only jobs that prove short are started ahead.
    outrank_other_scripts()
    with Rig() as rig:
        command = ["sh", "-c", f"echo $0 >> {rig.counter}; sleep 0.05", "{n}"]
        task = f'[tasks.quick]\ncommand = {json.dumps(command)}\nparams.n = {{ type = "int" }}\n'
        task += "slots = 4\n" if os.environ.get("CONTROL") else ""
        rig.add_worker("w", rig.add_user(), urls=Line(rig, rtt_s=0.3).urls, tasks=task)
        stop(rig), start_under(rig, "w", rig.folders["w"], *OTHER_MACHINE)
        sheet = rig.sheet(["worker,task,key,n", *(f"w,quick,K{n},{n}" for n in range(ROWS))])
        batch = rig.spawn("batch", "batch", sheet, "--wait", "200s")
        until(lambda: len(rig.starts()) >= ROWS / 2, "half of the jobs", 90)
        rig.kill("w")
        (ram := rig.dir / "ram").mkdir()
        rig.start_worker("w", {"SEALRUN_RUNTIME_DIR": str(ram)})
        need(batch.wait() != 14, "the sheet has not ended")
        return outcomes_tell_what_ran(rig, sheet, ROWS)


main(globals())
