"""The mirror has room for a result beside its own input, but queued reagents' inputs hold the rest. The control's task needs no key."""

from rig import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_queue_of_reagents_that_fit_one_at_a_time_drains():
    with Rig(relay_flags=["--result-quota", "300MiB"]) as rig:
        script = 'if [ "$SEALRUN_KEY" = K0 ]; then head -c 240000000 /dev/urandom > big.bin; fi'
        more = "slots = 1\n" + "require_key = true" * TRIGGER
        rig.add_worker("w", rig.add_user(), tasks=shell_task("call", script, "reads", more=more))
        rig.cli("tasks", "w")
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        for row in range(6):
            (rig.dir / "reads").write_bytes(os.urandom(20_000_000))
            rig.job("submit", "w", "call", "reads=reads", "--key", f"K{row}", "--wait", "8s")
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        rig.cli("wait", "w/K0", "--wait", "60s", ok=False)
        jobs = [rig.job("status", f"w/K{row}") for row in range(6)]
        need(
            jobs[0]["state"] == "succeeded",
            f"after 60 s they are {[job['state'] for job in jobs]}: {jobs[0].get('waiting')}",
        )
        # The next results may be as large, so they wait until this one has gone, and no longer.
        rig.cli("fetch", "w/K0", "--out", "out")
        rig.cli("delete", "w/K0")
        last = rig.job("wait", "w/K5", "--wait", "90s")
        need(last["state"] == "succeeded", f"the last is {last['state']}: {last.get('waiting')}")


main(globals())
