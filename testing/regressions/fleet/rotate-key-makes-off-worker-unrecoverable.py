"""After its sole administrator's `rotate-key`, nobody can recover a fleet's worker that was off at the time."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_an_administrator_recovers_a_worker_after_rotating_her_key():
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig)
        rig.cli("fleet", "status", "--wait", "20s")
        rig.cli("submit", "seq", "reagent", "tag=S1", "bytes=300000", "--key", "FC1")
        until(lambda: rig.job("status", "seq/FC1")["state"] == "succeeded", "the outcome")
        time.sleep(12)
        address = rig.cli("worker", "address", "--dir", rig.dir / "seq").stdout.strip()
        # The workstation is switched off, and its disk will not come back.
        rig.kill("seq")
        shutil.rmtree(rig.dir / "seq")
        shutil.copytree(rig.dir / "alice", rig.dir / "backup")
        said = None if CONTROL else rig.cli("rotate-key", ok=False)
        time.sleep(2)

        def recover(user):
            with contextlib.suppress(subprocess.TimeoutExpired):
                return (
                    rig.spawn(
                        "recover", "worker", "recover", "--dir", rig.dir / "seq", address, user=user
                    ).wait(35)
                    == 0
                )
            rig.kill("recover")

        is_back = recover("alice")
        by_backup = not is_back and recover("backup")
        if is_back:
            rig.start_worker("seq")
        has_result = reads(rig, "alice", "seq/FC1", "S1")
        need(
            is_back and has_result,
            f"`rotate-key` exited {said and said.returncode} with {said and said.stderr.strip()!r}. Recovered by the new key: "
            f"{bool(is_back)}; by a backup of the old one: {bool(by_backup)}; result fetched: {has_result}. {(rig.dir / 'recover.err').read_text().strip()[-250:]!r}",
        )


if __name__ == "__main__":
    main(globals())
