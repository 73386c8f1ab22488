"""`worker kept --out` is stopped halfway, and repeated. CONTROL=1 does not run it that first time."""

from steps import *

BYTES = 400_000_000


def case_ctrl_c_during_the_copy():
    with Rig() as rig:
        task = shell_task("seq", f"yes | head -c {BYTES} > $HOME/reads", more="require_key = true")
        rig.add_worker("w", rig.add_user(), tasks=task)
        job = rig.job("run", "w", "seq", "--key", "FC1", "--out", "got")["job"]
        out = rig.small_disk(900)
        command, copy = (
            ("worker", "kept", "--dir", "w", job, "--out", out),
            out / job / "undeliverable/home/reads",
        )

        def is_stopped_halfway():
            shutil.rmtree(out / job, ignore_errors=True)
            first = rig.spawn("kept", *command)
            while first.poll() is None and shutil.disk_usage(out).used < 1_000_000:
                time.sleep(0.001)
            first.send_signal(signal.SIGINT), first.wait()
            return shutil.disk_usage(out).used < BYTES

        if os.environ.get("CONTROL") != "1":
            # A script that runs in the background would pass on that it ignores this signal.
            signal.signal(signal.SIGINT, signal.default_int_handler)
            expect_set_up(any(is_stopped_halfway() for _ in range(5)), "the copy was over")
        done = rig.cli(*command, ok=False)
        size = copy.stat().st_size
        need(size == BYTES, f"`reads` has {size} of {BYTES} bytes, and the repeat says {done.stderr[-22:]!r}")


main(globals())
