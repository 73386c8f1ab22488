"""A `submit` finds its worker off, and is repeated with `--leave`. It is then cancelled by the ID that the first command printed."""

from rig import *
from steps import start, stop


def case_a_left_cancel_stops_the_job_under_either_of_its_ids():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=first")
        for key in "ABCDEF":
            stop(rig)
            command = ("submit", "w", "reagent", f"tag={key}", "--key", key)
            # 10 s stands for the default of 1 hour.
            first = rig.job(*command, "--ttl", "10s", "--wait", "1s")["job"]
            rig.cli(*command, "--leave")
            cancel = rig.job("cancel", first)
            need(cancel["rc"] == 14 and cancel["cancel_left"], f"the cancel was not left: {cancel}")
            time.sleep(0 if os.environ.get("CONTROL") else 11)
            start(rig)
            time.sleep(4)
            need(
                not rig.starts()[key],
                f"the cancelled reagent {key} ran, and `status` of the cancelled ID says {rig.job('status', first)['state']}",
            )


main(globals())
