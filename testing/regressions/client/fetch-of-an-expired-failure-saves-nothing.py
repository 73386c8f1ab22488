"""Two failed jobs are fetched after the worker has dropped them. The home keeps the small one's log, which is Latin-1."""

from rig import *
from steps import fake_clock, pass_days

CONTROL = bool(os.environ.get("CONTROL"))


def case_fetch_of_a_failed_job_saves_its_result_or_reports_an_error():
    with Rig() as rig:
        tasks = shell_task("small", r"printf 'only 5 \265l left\n'; exit 3")
        rig.add_worker("w", rig.add_user(), tasks=tasks, env=fake_clock(rig))
        subprocess.run(
            [BINARY, "run", "w", "small", "--key", "small"], env=rig.env("alice"), capture_output=True
        )
        rig.cli(
            "run",
            "w",
            "spend",
            "tag=big",
            "bytes=500000",
            "exit=3",
            "--key",
            "big",
            "--out",
            "first",
            "--json",
            ok=False,
        )
        rig.cli("run", "w", "spend", "tag=later")
        pass_days(rig, 2 if CONTROL else 9)
        faults = []
        for key in ("small", "big"):
            rig.job("status", f"w/{key}")
            job = rig.job("fetch", f"w/{key}", "--out", key)
            is_saved = (rig.dir / key / "stdout").exists()
            if not is_saved and (key == "small" or "error" not in job):
                faults.append(f"{key}: exit {job['rc']}, error {job.get('error')}, and nothing was saved")
        need(not faults, "; ".join(faults))


main(globals())
