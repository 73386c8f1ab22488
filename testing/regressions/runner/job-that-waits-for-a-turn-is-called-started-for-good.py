"""A workstation with two cores runs two workers, and one of them has a sweep of short jobs. A reagent on the other waits for a turn,
and `status` already says `running`, `started: yes`. The owner pauses that worker, which takes the start back. The reagent is unused
and queued, but its user's home says `running` and `started: yes` from then on. CONTROL=1 leaves the sweep out."""

import re

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_started_yes_is_said_only_of_a_job_that_started():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner)
        rig.add_worker("cpu", owner, tasks=shell_task("step", "sleep 0.1"))
        rig.kill("cpu")
        config = rig.folders["cpu"] / "worker.toml"
        config.write_text("slots = 100\n" + re.sub(r"(?m)\A([^\[]*?)^slots = .*$", r"\1", config.read_text()))
        rig.start_worker("cpu")
        second_machine(rig)
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        if not CONTROL:
            rig.cli(
                "batch",
                rig.sheet(["worker,task,key"] + [f"cpu,step,S{row}x" for row in range(6000)]),
                "--leave",
            )
            time.sleep(3)
        folder = ("--dir", rig.folders["w"])
        for key in (f"FC{number}x" for number in range(5)):
            rig.cli("submit", "w", "reagent", f"tag={key}", "--key", key)
            until(lambda: rig.job("status", f"w/{key}")["started"], "the word that it has started")
            rig.cli("worker", "pause", *folder)
            time.sleep(5)
            own, other = (rig.job("status", f"w/{key}", user=home) for home in ("alice", "laptop"))
            if not rig.starts()[key]:
                end = rig.job("cancel", f"w/{key}")
                need(
                    not own["started"],
                    f"5 s after the pause, {key} is {own['state']} with started={own['started']} in its user's home. It never ran, "
                    f"a second home says {other['state']}, and a cancel then gives started={end['started']}",
                )
            rig.cli("worker", "resume", *folder)


main(globals())
