"""A worker and all its shims are killed amid a sheet of short jobs, whose starts were committed ahead.
CONTROL=1 spares the shims."""

from aftermath import *

ROWS = 100


def case_every_outcome_is_true():
    # Only jobs that prove short are started ahead.
    outrank_other_scripts()
    with Rig() as rig:
        command = ["sh", "-c", f"echo $0 >> {rig.counter}; sleep 0.05", "{n}"]
        task = f'[tasks.quick]\ncommand = {json.dumps(command)}\nparams.n = {{ type = "int" }}\n'
        rig.add_worker("w", rig.add_user(), urls=Line(rig, rtt_s=0.3).urls, tasks=task)
        sheet = rig.sheet(["worker,task,key,n", *(f"w,quick,K{n},{n}" for n in range(ROWS))])
        batch = rig.spawn("batch", "batch", sheet, "--wait", "200s")
        until(lambda: len(rig.starts()) >= ROWS / 2, "half of the jobs", 90)
        rig.kill("w") if os.environ.get("CONTROL") else kill_with_shims(rig)
        rig.start_worker("w")
        need(batch.wait() != 14, "the sheet has not ended")
        return outcomes_tell_what_ran(rig, sheet, ROWS)


main(globals())
