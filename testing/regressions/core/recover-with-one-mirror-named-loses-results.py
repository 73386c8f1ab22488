"""A worker with three mirrors of the lab's own is recovered with only one of them named, which is the witness. All three are up."""

from rig import *
from steps import *


def stored(rig, name):
    """The bytes in a mirror's store of journals that are not zeros."""
    return sum(
        len(data := file.read_bytes()) - data.count(0) for file in (rig.dir / name).rglob("journals/*.log")
    )


def case_a_recovery_asks_the_journals_members_before_it_gives_up_a_result():
    with Rig(relays=1) as rig:
        owner, addresses, folder = rig.add_user(), {}, rig.dir / "w"
        for name in "abc":
            rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
            until((rig.dir / name / "address").exists, "a mirror's address")
            addresses[name] = (rig.dir / name / "address").read_text().strip()
        rig.folders["w"] = folder
        rig.addresses["w"] = rig.cli(
            "worker", "init", "--dir", folder, *rig.relay_flags(None), "--owner", owner
        ).stdout.strip()
        config = folder / "worker.toml"
        config.write_text(
            f"mirrors = {json.dumps(list(addresses.values()))}\n"
            + config.read_text()
            + rig.counted_tasks()
            + QC
        )
        rig.start_worker("w", fake_clock(rig))
        rig.cli("add", "w", rig.addresses["w"])
        rig.cli("run", "w", "spend", "tag=hello")

        # A worker that is over a week old, with a result that is three days old.
        for day in (1, 6, 9):
            set_clock(rig, f"+{day}d")
            time.sleep(1.5)
            rig.cli("worker", "status", "--dir", folder)
            time.sleep(2)
            if day == 6:
                rig.cli("submit", "w", "qc", "--key", "K1")
                time.sleep(3)
        witnesses = [name for name in addresses if stored(rig, name) < 90000]
        need(len(witnesses) == 1, f"the result should have one witness, and has {witnesses}")
        second_machine(rig, "office")
        second_machine(rig)
        confirmed = rig.job("status", "w/K1", user="office")
        need(confirmed["state"] == "succeeded", f"the job should have succeeded: {confirmed}")

        def recover(names):
            shutil.rmtree(folder, ignore_errors=True)
            flags = [word for name in names for word in ("--mirror", addresses[name])]
            with contextlib.suppress(subprocess.TimeoutExpired):
                rig.spawn("recover", "worker", "recover", "--dir", folder, rig.addresses["w"], *flags).wait(
                    20
                )
            succeeded = rig.processes["recover"].poll() == 0
            rig.kill("recover")
            return succeeded

        rig.kill("w")
        need(
            recover(addresses if os.environ.get("CONTROL") else witnesses) or recover(addresses),
            "the recovery failed",
        )
        start(rig)
        fetched = rig.job("fetch", "w/K1", "--out", "out", "--wait", "30s", user="laptop")
        need(
            fetched["rc"] == 0
            and fetched["outcome_digest"] == confirmed["outcome_digest"]
            and (rig.dir / "out/qc.bin").stat().st_size == 90000,
            f"lost={fetched.get('lost')}, while the mirrors' stores hold {[stored(rig, name) for name in addresses]} bytes",
        )


main(globals())
