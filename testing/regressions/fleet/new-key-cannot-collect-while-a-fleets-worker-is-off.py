"""Ada's result waits on the mirrors of a fleet's worker that is off. She changes her key, and fetches. CONTROL=1 keeps the key."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_results_move_with_the_key():
    with Rig(3) as rig:
        fleet_with_a_hub(rig), invite(rig, "ada")
        rig.cli(
            "submit", "seq", "reagent", "tag=FC1", "seconds=1", "bytes=500000", "--key", "FC1", user="ada"
        )
        until(lambda: rig.starts()["FC1"], "the start")
        rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "seq")
        CONTROL or rig.cli("rotate-key", user="ada")
        got = rig.cli("fetch", "seq/FC1", "--out", "got", "--wait", "20s", user="ada", ok=False)
        status = rig.job("status", "seq/FC1", user="ada")
        need(
            rig.intact("FC1", "got"), f"status says {status.get('state')}; fetch: {got.stderr.strip()[-200:]}"
        )


main(globals())
