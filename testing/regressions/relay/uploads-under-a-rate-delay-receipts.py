"""An institute has a rate. While its users upload inputs to one worker, a job with no input goes to another, which is idle."""

from rig import *


def case_uploads_within_an_institutes_rate_do_not_delay_a_receipt():
    with Rig() as rig:
        os.environ["SEALRUN_TOKEN"] = rig.cli(
            "relay", "token", "create", "--dir", rig.dir / "relay0", "oxford", "--rate", "1MiB"
        ).stdout.strip()
        owner = rig.add_user()
        rig.add_worker("busy", owner, tasks=shell_task("sum", "md5sum $1", "file"))
        rig.add_worker("idle", owner)
        for worker in ("busy", "idle"):
            rig.cli("run", worker, "spend", f"tag={worker}")
        for index in range(0 if os.environ.get("CONTROL") else 40):
            (rig.dir / f"input{index}").write_bytes(os.urandom(2_000_000))
            rig.spawn(f"upload{index}", "submit", "busy", "sum", f"file=input{index}")
        time.sleep(8)
        waits = []
        for turn in range(2):
            began = time.monotonic()
            rig.cli("submit", "idle", "spend", f"tag=small{turn}", "--wait", "40s", ok=False)
            waits.append(round(time.monotonic() - began, 1))
        need(max(waits) < 4, f"receipts from an idle worker took {waits} s")
        return waits


main(globals())
