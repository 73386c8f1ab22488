"""A worker's line drops for a moment, and a queued job's cancel is left meanwhile. Only then does its slot come free."""

from rig import *


def case_a_left_cancel_is_read_before_the_job_starts():
    with Rig(relays=3) as rig:
        line = Line(rig, rtt_s=0.04)
        rig.add_worker("w", rig.add_user(), urls=line.urls, slots=1)
        for turn in range(8):
            rig.cli("submit", "w", "reagent", f"tag=A{turn}", "seconds=60", "--key", f"A{turn}")
            job = rig.job("submit", "w", "reagent", f"tag=B{turn}", "seconds=1", "--key", f"B{turn}")["job"]
            pid_file = Path(f"{rig.counter}.A{turn}.pid")
            until(pid_file.exists, "the first job's start")
            time.sleep(1 + random.random())
            task = int(pid_file.read_text())
            line.is_cut = True
            cancel = rig.job("cancel", job, "--leave")
            line.is_cut = False
            need(
                cancel["cancel_left"] and not rig.starts()[f"B{turn}"],
                f"the cancel was not left in time: {cancel}",
            )
            time.sleep(5 if os.environ.get("CONTROL") else 0)
            # Its `sleep` ends, and so does the first job.
            os.kill(int(Path(f"/proc/{task}/task/{task}/children").read_text()), signal.SIGTERM)
            time.sleep(3)
            end = rig.job("wait", job)
            need(
                end["started"] is False and not rig.starts()[f"B{turn}"],
                f"at try {turn + 1}, the reagent started after its cancel was left",
            )


main(globals())
