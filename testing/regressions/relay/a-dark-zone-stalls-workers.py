"""Six nodes lie in three zones, and one zone goes dark. Half of the workers are off."""

from zones import *


def case_every_worker_and_result_outlasts_a_zone():
    with PlacedRig(zones="abcabc") as rig:
        names = rig.add_workers(12)
        each(lambda w: rig.cli("run", w, "spend", f"tag={w}", "bytes=400000", "--key", "a"), names)
        on, off = names[:6], names[6:]
        for name in off + ([] if os.environ.get("CONTROL") else ["relay0", "relay3"]):
            rig.kill(name)
        jobs = each(lambda w: rig.job("run", w, "spend", f"tag=after-{w}", "--wait", "60s"), on)
        need(not any(job["rc"] for job in jobs), f"workers stall: {[job.get('state') for job in jobs]}")
        each(lambda w: rig.cli("fetch", f"{w}/a", "--out", f"out-{w}", "--wait", "60s"), off)
        need(all(rig.intact(w, f"out-{w}") for w in off), "a result differs")
        need(set(rig.starts().values()) == {1}, f"starts: {rig.starts()}")


main(globals())
