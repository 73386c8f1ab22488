"""A user saves 200 results of 90 KB elsewhere, and goes on using the home two years later."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_home_lets_go_of_results_that_were_saved_long_ago():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=QC)
        rows = [f"w,qc,K{row}" for row in range(200 if TRIGGER else 2)]
        rig.cli("batch", rig.sheet(["worker,task,key", *rows]), "--out", "saved")
        clock, _ = wall_clock(rig, "+730d")
        rig.env = lambda user: Rig.env(rig, user) | clock
        rig.kill("w"), rig.kill("relay0"), rig.start_relay(0), rig.start_worker("w")
        for command in (["run", "w", "spend", "tag=later", "--wait", "30s"], ["jobs"]):
            need(rig.spawn("later", *command).wait() == 0, f"set-up: `{command[0]}` failed")
        size = sum(file.stat().st_blocks * 512 for file in (rig.dir / "alice").rglob("*"))
        need(
            size < 9e6,
            f"two years on, the home has {size / 1e6:.0f} MB for {len(rows)} results that were saved elsewhere",
        )
        if TRIGGER:
            check_what_is_left(rig)


def check_what_is_left(rig):
    rig.kill("w")  # It must not supply the results again.
    job = rig.job("status", "w/K0")
    need(job["state"] == "succeeded" and job["files"], f"its status is {job}")
    rig.cli("batch", "sheet.csv", "--out", "saved")
    (rig.dir / "proof.json").write_text(rig.cli("proof", "w/K0").stdout)
    rig.cli("verify", "proof.json", "saved/K0")
    file = rig.dir / "saved/K0" / job["files"][0]
    file.write_bytes(bytes(byte ^ 1 for byte in file.read_bytes()))
    need(rig.cli("verify", "proof.json", "saved/K0", ok=False).returncode, "a changed file verifies")
    need(rig.cli("fetch", "w/K0", "--out", "saved/K0", ok=False).returncode, "a changed file counts as saved")


main(globals())
