"""A Python loop leaves jobs one by one for a worker that is off. Once the worker has been silent for 10 s, each call costs CPU in
proportion to all the jobs that are left already. It needs the Python package. CONTROL=1 keeps the worker on, and paused."""

import sealrun
from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_submit_costs_about_the_same_however_many_came_before():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        rig.cli("worker", "pause", "--dir", rig.folders["w"]) if CONTROL else stop(rig)
        with sealrun.Client(rig.dir / "alice") as client:

            def cpu_ms_each(numbers):
                before = time.process_time()
                for number in numbers:
                    client.submit("w", "spend", {"tag": "t"}, key=f"K{number}x", leave=True)
                return (time.process_time() - before) * 1000 / len(numbers)

            first = cpu_ms_each(range(100))
            client.submit_many(
                sealrun.Spec("w", "spend", {"tag": "t"}, key=f"B{row}x", leave=True) for row in range(3000)
            )
            time.sleep(11)
            last = cpu_ms_each(range(100, 200))
        said = f"a submit took {first:.1f} ms of CPU at first, and {last:.1f} ms after 3,100 others"
        need(last < 4 * first, said)
        return said


main(globals())
