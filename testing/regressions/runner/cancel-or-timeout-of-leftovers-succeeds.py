"""A task starts its work in the background and exits. A cancel or the timeout then kills that work."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
WORK = 'while [ $SECONDS -lt 12 ]; do :; done; echo result > "$SEALRUN_OUT/result.txt"'


def case_work_that_a_cancel_or_timeout_kills_is_no_success():
    timeout = 'timeout = "60s"' if CONTROL else 'timeout = "4s"'
    tasks = (
        shell_task("cancelled", f"({WORK}) &", more='linger = "1h"')
        + shell_task("timed", f"({WORK}) &", more=f'linger = "1h"\n{timeout}')
        + shell_task("detached", f"setsid bash -c 'cd /; {WORK}' &", more=timeout)
    )
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        names = ("cancelled", "timed", "detached")
        for name in names:
            rig.cli("submit", "w", name, "--key", name)
        time.sleep(3)
        if not CONTROL:
            print("cancel exited with", rig.job("cancel", "w/cancelled")["rc"])
        wrong = []
        for name in names:
            job = rig.job("fetch", f"w/{name}", "--out", name, "--wait", "60s")
            need(job["state"] in ("succeeded", "failed", "cancelled"), f"it did not end: {job}")
            if job["state"] == "succeeded" and not (rig.dir / name / "result.txt").exists():
                wrong.append(f"{name}: succeeded without result.txt, note {job.get('note')!r}")
        need(not wrong, "; ".join(wrong))


main(globals())
