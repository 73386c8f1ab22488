from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_queue_whose_jobs_fit_one_at_a_time_drains():
    """The mirror has room for the result beside its own input, but the queued jobs' inputs hold the rest."""
    with Rig(relay_flags=["--result-quota", "300MiB"]) as rig:
        script = 'if [ "$SEALRUN_KEY" = K0 ]; then head -c 240000000 /dev/urandom > big.bin; fi'
        rig.add_worker("w", rig.add_user(), tasks=shell_task("call", script, "reads", more="slots = 1"))
        rig.cli("tasks", "w")
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        jobs = []
        for row in range(6 if TRIGGER else 1):
            (rig.dir / "reads").write_bytes(os.urandom(20_000_000))
            job = rig.job("submit", "w", "call", "reads=reads", "--key", f"K{row}", "--wait", "8s")
            jobs += [job["job"]] * (job["state"] != "pending")
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        rig.cli("wait", jobs[0], "--wait", "60s", ok=False)
        first = rig.job("status", jobs[0])
        need(
            first["state"] == "succeeded",
            f"after 60 s the first is {first['state']} ({first.get('waiting')}), and the rest are {[rig.job('status', job)['state'] for job in jobs[1:]]}",
        )


main(globals())
