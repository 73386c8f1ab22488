"""A job was left, and has since succeeded. A batch that names it as a source must be accepted."""

import sealrun
from rig import *
from steps import start, stop


def case_a_left_job_that_has_run_can_be_a_source():
    first = sealrun.Spec("w", "reagent", {"tag": "A"}, key="FC1", leave=True)
    second = sealrun.Spec("w", "count", {"x": "sealrun://w/FC1/stdout"}, key="FC1-count", leave=True)
    with Rig(relays=3) as rig:
        rig.add_worker(
            "w", rig.add_user(urls=Line(rig, rtt_s=0.02).urls), tasks=shell_task("count", 'wc -c < "$1"', "x")
        )
        rig.cli("run", "w", "spend", "tag=first")
        is_off = not os.environ.get("CONTROL")
        if is_off:
            stop(rig)
        with sealrun.Client(rig.dir / "alice") as client:
            client.submit_many([first])
        if is_off:
            start(rig)
        until(lambda: rig.starts()["A"], "the first job")
        time.sleep(3)
        errors = []
        for _ in range(3):
            with sealrun.Client(rig.dir / "alice") as client:
                try:
                    client.submit_many([first, second], timeout=30)
                except sealrun.Error as error:
                    errors.append(f"{error.code}: {error}")
        need(not errors, f"{len(errors)} of 3 runs of the script failed, with the worker on: {errors[:1]}")


main(globals())
