"""A task stops a monitor that has only inherited a pipe as its input, and that takes a second to end. That looks like a
compressor that was cut short, so the job fails. It says why, and delivers its output. CONTROL=1 gives the monitor no pipe."""

from rig import *

MONITOR = "trap 'sleep 1; exit 143' TERM; while :; do echo 21.5; sleep 0.1; done"


def case_the_note_says_why_and_a_wait_mends_it():
    with Rig() as rig:
        source = "/dev/null" if os.environ.get("CONTROL") else "<(echo samples)"
        script = (
            f"exec < {source}; ({MONITOR}) <&0 > degrees & until [ -s degrees ]; do sleep 0.1; done; kill $!"
        )
        tasks = shell_task("acquire", script) + shell_task("patient", f"{script}; wait")
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        job = rig.job("run", "w", "acquire", "--out", "got")
        need(job["exit_code"] == 0, f"the task's own exit code is lost: {job}")
        if os.environ.get("CONTROL"):
            need(job["state"] == "succeeded", f"the job is {job}")
        else:
            need(job["state"] == "failed" and "bash exited with 143" in job["note"], f"the job is {job}")
        need(set((rig.dir / "got/degrees").read_text().split()) == {"21.5"}, "the output is not kept")
        rig.cli("run", "w", "patient")


main(globals())
