"""A batch whose specs name each other fails with `bad_source`, which the reference defines as "Nothing was sent"."""

import sealrun
from rig import *


def case_bad_source_means_that_nothing_was_sent():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("count", 'wc -c < "$1"', "x"))
        second = {"tag": "B", "bytes": 5 if os.environ.get("CONTROL") else "five"}
        specs = [
            sealrun.Spec("w", "reagent", {"tag": "A"}, key="FC1"),
            sealrun.Spec("w", "reagent", second, key="FC2"),
        ]
        specs += [
            sealrun.Spec("w", "count", {"x": f"sealrun://w/{key}/stdout"}, key=f"{key}-count")
            for key in ("FC1", "FC2")
        ]
        code = None
        with sealrun.Client(rig.dir / "alice") as client:
            try:
                client.submit_many(specs, timeout=30)
            except sealrun.Error as error:
                code = error.code
        time.sleep(3)
        need(
            code != "bad_source" or not rig.starts(),
            f"it raised {code}, with no IDs, and these reagents ran: {dict(rig.starts())}",
        )


main(globals())
