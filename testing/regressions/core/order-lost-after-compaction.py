"""Jobs wait in the queue for over a week, and the worker is then restarted."""

from rig import *
from steps import *


def case_jobs_start_in_the_order_of_acceptance_after_compaction_and_a_restart():
    with Rig(relays=1) as rig:
        env = fake_clock(rig)
        rig.add_worker("w", rig.add_user(), env=env)
        folder = rig.folders["w"]
        rig.cli("worker", "pause", "--dir", folder)
        for day in range(1, 6 if os.environ.get("CONTROL") else 10):
            if day in (1, 5):
                for tag in (f"day{day}a", f"day{day}b"):
                    rig.cli("submit", "w", "reagent", f"tag={tag}", "--key", tag)
            set_clock(rig, f"+{day}d")
            time.sleep(1.5)
            rig.cli("worker", "status", "--dir", folder, ok=False)
        time.sleep(3)
        stop(rig)
        rig.start_worker("w", env)
        until(
            lambda: "leading" in rig.cli("worker", "status", "--dir", folder, ok=False).stdout, "the worker"
        )
        rig.cli("worker", "resume", "--dir", folder)
        until(lambda: len(rig.starts()) == 4, "the four runs")
        order = rig.counter.read_text().split()
        need(order == sorted(order), f"they started as {order}")


main(globals())
