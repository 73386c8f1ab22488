"""A member's process is killed under two jobs of a sheet, which its user abandons and then retries.

One run ends while the member is away, and its output is kept. The other is stopped when the member returns.
"""

from pools import *


def case_they_are_abandoned():
    with Rig() as rig:
        make_pool(rig, [2, 1], TOOL)
        hold = f"""mkdir {rig.dir}/first 2>/dev/null || {{ touch {rig.dir}/second; exec sleep 600; }}
until [ -e {rig.dir}/go ]; do sleep 0.1; done; echo late; touch {rig.dir}/over"""
        give_tool(rig, "ws0", hold), give_tool(rig, "ws1", "sleep 0.2")
        sheet = plate(rig, 8)
        batch(rig, sheet, "--leave")
        until(lambda: (rig.dir / "second").exists() and len(rig.starts()) == 8, "every start", 60)
        until(lambda: rig.job("fleet", "status", "cpu")["running"] == 2, "the others' ends", 60)
        rig.kill("ws0")
        refused = rig.cli("cancel", "ws1/S1", "--abandon", ok=False)
        need("is no pool" in refused.stderr, f"outside a pool it said {refused.stderr}")

        lost = in_state(batch(rig, sheet, "--cancel", "--abandon"), "interrupted")
        need(len(lost) == 2, f"it gave up {lost}")
        need(all(it["started"] is None and "may still be running" in it["note"] for it in lost), f"{lost}")
        jobs = batch(rig, sheet, "--retry-failed")
        need(len(in_state(jobs, "succeeded")) == 8, f"the retry gave {jobs}")

        (rig.dir / "go").touch()
        until((rig.dir / "over").exists, "the first run's end", 60)
        rig.start_worker("ws0")
        await_members(rig, "ws0", "ws1")
        until(lambda: not rig.job("worker", "status", "--dir", "ws0")["running"], "the other's stop", 60)

        def kept():
            return rig.cli("worker", "kept", "--dir", "ws0").stdout.count("uncollected")

        until(lambda: kept() == 2, "both outputs to be listed", 60)
        for job in lost:
            now = rig.job("status", job["job"])
            need(now["outcome_digest"] == job["outcome_digest"], f"it has become {now}")
        need(sum(rig.starts().values()) == 10, f"starts: {dict(rig.starts())}")


main(globals())
