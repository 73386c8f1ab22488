"""Four jobs with inputs of 30 MB are left under a --storage of 100 MiB. CONTROL=1 leaves one."""

from steps import *


def case_jobs_that_were_left_under_a_storage_quota_are_taken_when_their_worker_returns():
    with Rig() as rig:
        rig.ca_flags = [
            "--token",
            rig.cli(
                "relay", "token", "create", "--dir", rig.dir / "relay0", "oxford", "--storage", "100MiB"
            ).stdout.strip(),
        ]
        owner = rig.add_user()
        rig.add_worker("other", owner)
        rig.add_worker("w", owner, tasks=shell_task("size", 'wc -c < "$1"', "reads"))
        rig.cli("run", "w", "spend", "tag=first")
        (rig.dir / "reads").write_bytes(os.urandom(30_000_000))
        stop(rig)
        keys = ["A"] if os.environ.get("CONTROL") == "1" else list("ABCD")
        leave = lambda key: rig.cli(
            "submit", "w", "size", "reads=reads", "--key", key, "--leave", "--wait", "8s", ok=False
        )
        left = [key for key in keys if leave(key).returncode == 0]  # To refuse some is right too.
        time.sleep(3)
        start(rig)
        states = lambda: {key: rig.job("status", f"w/{key}")["state"] for key in left}
        end = time.monotonic() + 45
        while set(states().values()) != {"succeeded"} and time.monotonic() < end:
            time.sleep(1)
        tiny = rig.job("run", "other", "spend", "tag=tiny", "--wait", "15s")
        need(
            {*states().values(), tiny["state"]} == {"succeeded"},
            f"45 s after the worker's return the left jobs are {states()}, and a tiny job on another worker is {tiny['state']} ({tiny['waiting']})",
        )


if __name__ == "__main__":
    main(globals())
