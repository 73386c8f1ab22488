"""A worker that knows no sets would skip one, so the client says which machine to upgrade, and saves nothing."""

import rig as harness
from steps import *


def case_the_set_is_refused_and_single_cancels_work():
    with Rig() as rig:
        owner = rig.add_user()
        rig.folders["w"] = rig.dir / "w"
        harness.BINARY = Path(os.environ["SEALRUN_050"])
        try:
            init = ("worker", "init", "--dir", rig.folders["w"], *rig.relay_flags(None), "--owner", owner)
            address = rig.cli(*init).stdout.strip()
            with open(rig.folders["w"] / "worker.toml", "a") as config:
                config.write(rig.counted_tasks())
            start(rig), rig.cli("worker", "pause", "--dir", rig.folders["w"])
        finally:
            harness.BINARY = BINARY
        rig.cli("add", "w", address)
        jobs = [rig.job("submit", "w", "reagent", f"tag={key}", "--key", key)["job"] for key in ("A", "B")]
        said = rig.cli("cancel", *jobs, "--queued", "--wait", "5s", ok=False).stderr
        need("no job was cancelled" in said and "must be upgraded" in said, said)
        need(not rig.job("status", jobs[0])["cancel_requested"], "a cancel was saved")
        need(rig.job("cancel", jobs[0])["state"] == "cancelled", "a single cancel has failed")
        said = rig.cli(
            "run", "w", "reagent", "tag=C", "--key", "A", "--replace", "--wait", "5s", ok=False
        ).stderr
        need("must be upgraded" in said and not rig.starts(), said)


main(globals())
