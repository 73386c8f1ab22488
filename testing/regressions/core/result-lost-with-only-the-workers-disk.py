"""The worker's disk is lost just after a compaction, whose trim has reached both holders of a result and not yet the witness."""

from rig import *
from steps import *

DAY = 86400


def stored(rig, name):
    """The bytes in a mirror's store of journals that are not zeros."""
    return sum(
        len(data := file.read_bytes()) - data.count(0) for file in (rig.dir / name).rglob("journals/*.log")
    )


def case_a_result_that_both_holders_have_survives_the_workers_disk():
    with Rig(relays=1) as rig:
        rig.add_worker("w", rig.add_user(), tasks=QC, env=fake_clock(rig))
        folder, lines, addresses = rig.folders["w"], {name: Line(rig) for name in "abc"}, []
        for name, line in lines.items():
            rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(line.urls))
            until((rig.dir / name / "address").exists, "a mirror's address")
            addresses.append((rig.dir / name / "address").read_text().strip())

        def status():
            return json.loads(rig.cli("worker", "status", "--dir", folder, "--json").stdout)

        def is_level():
            mirrors = status()["journal"]["mirrors"]
            return sorted(it["address"] for it in mirrors) == sorted(addresses) and all(
                it["state"] == "answering" and it["lag"] == 0 for it in mirrors
            )

        rig.cli("run", "w", "spend", "tag=hello")
        rig.cli(
            "worker",
            "mirrors",
            "--dir",
            folder,
            *(word for address in addresses for word in ("--use", address)),
        )
        until(is_level, "the move")

        # The slow mirror is the witness.
        lines["c"].rtt_s = 1.0
        for number in range(3):
            rig.cli("run", "w", "spend", f"tag=warm{number}")
            time.sleep(1.2)
        rig.cli("submit", "w", "qc", "--key", "K1")
        time.sleep(4)
        second_machine(rig, "office")
        second_machine(rig)
        confirmed = rig.job("status", "w/K1", user="office")
        need(confirmed["state"] == "succeeded", f"the job should have succeeded: {confirmed}")
        holds = [stored(rig, name) > 90000 for name in "abc"]
        need(sum(holds) >= 2, f"a confirmed result has too few holders: {holds}")
        expect_set_up(holds == [True, True, False], "a and b should be its holders")

        # A week passes, but for ten seconds.
        set_clock(rig, "+3600")
        marked = time.monotonic()
        status()
        time.sleep(3)
        set_clock(rig, f"+{7 * DAY + 3600 - 10 - round(time.monotonic() - marked)}")
        status()
        time.sleep(2)
        until(is_level, "the mirrors")
        until(lambda: status()["kept"] == 1, "the compaction")
        time.sleep(5 if os.environ.get("CONTROL") else 0.5)

        # The only fault of a disk. The delays on the lines change meanwhile.
        rig.kill("w")
        shutil.rmtree(folder)
        time.sleep(2)
        lines["a"].rtt_s, lines["b"].rtt_s, lines["c"].rtt_s = 0.2, 0.2, 0
        rig.cli(
            "worker",
            "recover",
            "--dir",
            folder,
            rig.addresses["w"],
            *(word for address in addresses for word in ("--mirror", address)),
        )
        start(rig)

        fetched = rig.job("fetch", "w/K1", "--out", "out", "--wait", "30s", user="laptop")
        need(
            fetched["rc"] == 0
            and fetched["outcome_digest"] == confirmed["outcome_digest"]
            and (rig.dir / "out/qc.bin").stat().st_size == 90000,
            f"lost={fetched.get('lost')}, while the mirrors' stores hold {[stored(rig, name) for name in 'abc']} bytes: {fetched.get('error')}",
        )


main(globals())
