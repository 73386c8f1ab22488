"""One holder of a small result is down while the journal is compacted. Later the worker and the other holder lose their disks."""

from rig import *
from steps import *


def stored(rig, index):
    """The bytes in a node's store of journals that are not zeros."""
    return sum(
        len(data := file.read_bytes()) - data.count(0)
        for file in (rig.dir / f"relay{index}").rglob("journals/*.log")
    )


def case_a_result_survives_while_one_of_its_holders_has_it():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user(), tasks=QC, env=fake_clock(rig))
        folder = rig.folders["w"]
        rig.cli("run", "w", "spend", "tag=hello")
        time.sleep(2)
        before = [stored(rig, index) for index in range(3)]
        rig.cli("submit", "w", "qc", "--key", "K1")
        time.sleep(4)
        second_machine(rig, "office")
        confirmed = rig.job("status", "w/K1", user="office")
        need(confirmed["state"] == "succeeded", f"the job should have succeeded: {confirmed}")
        holders = [index for index in range(3) if stored(rig, index) - before[index] > 90000]
        need(len(holders) >= 2, f"the result should be on two mirrors, and is on {holders}")
        away, wiped = holders[:2]
        second_machine(rig)

        if not os.environ.get("CONTROL"):
            rig.kill(f"relay{away}")
        rig.cli("run", "w", "spend", "tag=meanwhile")
        pass_days(rig, 9)
        time.sleep(33)  # The other nodes hold an absent mirror's datagrams for 30 s.
        need("K1" in rig.cli("worker", "kept", "--dir", folder).stdout, "the worker should still keep it")

        rig.kill("w")
        empty_node(rig, wiped)
        if not os.environ.get("CONTROL"):
            rig.start_relay(away)
        need(stored(rig, away) > 90000, "the intact holder should still have the bytes")
        time.sleep(3)
        lose_the_workers_disk(rig)

        fetched = rig.job("fetch", "w/K1", "--out", "out", "--wait", "30s", user="laptop")
        need(
            fetched["rc"] == 0
            and fetched["outcome_digest"] == confirmed["outcome_digest"]
            and (rig.dir / "out/qc.bin").stat().st_size == 90000,
            f"holders {holders}, of which only {wiped} lost its disk: lost={fetched.get('lost')}, {fetched.get('error')}",
        )


main(globals())
