"""The lab sets `retention = "30d"` on the pool's host and its member, and reloads both. A user returns after 12 days.

The pool's result must still be there, as the member's own is. CONTROL=1 also restarts the host.
"""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_after_a_reload():
    with Rig() as rig:
        rig.kill("relay0"), os.environ.update(fake_clock(rig)), rig.start_relay(0)
        make_pool(rig, [2])
        for name in ("hub", "ws0"):
            config = rig.dir / name / "worker.toml"
            config.write_text(f'retention = "30d"\n{config.read_text()}')
            rig.cli("worker", "reload", "--dir", name)
        if CONTROL:
            rig.cli("worker", "stop", "--wait", "--dir", "hub")
            rig.start_worker("hub")
        workers = ("ws0", "cpu")
        jobs = [rig.job("submit", it, "spend", f"tag={it}", "seconds=held", "bytes=300000") for it in workers]
        until(lambda: len(rig.starts()) == 2, "both starts", 60)
        rig.let_end(*workers)
        until(lambda: not rig.job("fleet", "status", "cpu")["running"], "the pool's outcome", 60)
        for day in range(1, 13):
            set_clock(rig, f"+{day}d")
            time.sleep(1.5)
            for worker in workers:
                rig.cli("run", worker, "spend", "tag=daily", "--wait", "20s", ok=False)
        time.sleep(8)
        for worker, job in zip(workers, jobs, strict=True):
            done = rig.cli("fetch", job["job"], "--out", f"out-{worker}", "--wait", "30s", ok=False)
            need(
                rig.intact(worker, f"out-{worker}"), f"on day 12, {worker} gave: {done.stderr.strip()[-250:]}"
            )


main(globals())
