"""FC1 is cancelled after the coordinator has left `hub`, whose old book counts it as spent. The coordinator is then recovered there."""

from sites import *

with Rig(relays=3) as rig:
    two_instruments(rig)
    rig.cli("worker", "pause", "--dir", rig.dir / "seq")
    rig.cli("submit", "seq", *FC1, user="ada")
    # A census counts a queued job's key as spent.
    rig.cli("fleet", "coordinator", "hub", "--recover", "--wait", "60s")
    rig.cli("fleet", "coordinator", "seq2", "--wait", "60s")
    need(rig.job("cancel", "seq/FC1", user="ada")["started"] is False, "set-up: the cancel came too late")
    rig.cli("fleet", "coordinator", "hub", "--recover", "--wait", "60s")
    job = rig.job("run", "seq2", *FC1, user="bob")
    need(job["state"] == "succeeded", f"the job is {job['state']}, claimed by {job.get('claimed_by')}")
    started_once(rig)
