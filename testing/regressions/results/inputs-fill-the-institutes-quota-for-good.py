"""Jobs with 30 MB inputs queue behind a run, under a --storage of 100 MiB. CONTROL=1 sets that bound with the node's --result-quota."""

from steps import *


def case_a_queue_whose_jobs_fit_the_storage_quota_one_at_a_time_drains():
    is_control = os.environ.get("CONTROL") == "1"
    with Rig(relay_flags=["--result-quota", "100MiB"] if is_control else []) as rig:
        quota = [] if is_control else ["--storage", "100MiB"]
        rig.ca_flags = [
            "--token",
            rig.cli("relay", "token", "create", "--dir", rig.dir / "relay0", "oxford", *quota).stdout.strip(),
        ]
        script = f'until [ -e {rig.lab}/go ]; do sleep 0.1; done; wc -c < "$1"'
        rig.add_worker("w", rig.add_user(), tasks=shell_task("align", script, "reads", more="slots = 1"))
        (rig.dir / "reads").write_bytes(os.urandom(30_000_000))
        (rig.dir / "small").write_bytes(b"ACGT")
        rig.job("submit", "w", "align", "reads=small", "--key", "first")
        jobs = {
            key: rig.job("submit", "w", "align", "reads=reads", "--key", key, "--wait", "5s")
            for key in "ABCD"
        }
        accepted = [
            key for key, job in jobs.items() if job["state"] == "accepted"
        ]  # To hold some back is right.
        time.sleep(3)
        (rig.lab / "go").touch()
        need(rig.job("wait", "w/first", "--wait", "20s")["state"] == "succeeded", "the first job did not end")
        look = lambda: {
            key: (job["state"], job["waiting"]) for key in accepted for job in [rig.job("status", f"w/{key}")]
        }
        end = time.monotonic() + 45
        while set(look().values()) != {("succeeded", None)}:
            need(
                time.monotonic() < end,
                f"45 s after the slot came free, {accepted} are {set(look().values())}",
            )
            time.sleep(1)


if __name__ == "__main__":
    main(globals())
