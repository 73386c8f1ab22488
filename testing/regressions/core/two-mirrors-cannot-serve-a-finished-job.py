"""One holder of a small result is restarted just after the job's end. Later, while the worker is off, the other holder is down."""

from rig import *
from steps import *


def stored(rig, index):
    """The bytes in a node's store of journals that are not zeros."""
    return sum(
        len(data := file.read_bytes()) - data.count(0)
        for file in (rig.dir / f"relay{index}").rglob("journals/*.log")
    )


def case_any_two_mirrors_serve_a_finished_job():
    with Rig(relays=3) as rig:
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("qc", "sleep 1; head -c 90000 /dev/urandom > qc.bin")
        )
        job = rig.cli("submit", "w", "qc").stdout.strip()
        until(lambda: sum(stored(rig, index) > 90000 for index in range(3)) >= 2, "the outcome's commit")
        time.sleep(1.5)
        first, second = [index for index in range(3) if stored(rig, index) > 90000][:2]
        if os.environ.get("CONTROL"):
            time.sleep(15)
        rig.kill(f"relay{first}")
        time.sleep(16)  # The deposit is made.
        stop(rig)
        time.sleep(31)  # The other nodes hold an absent mirror's datagrams for 30 s.
        rig.start_relay(first)
        time.sleep(2)
        rig.kill(f"relay{second}")
        fetched = rig.job("fetch", job, "--out", "out", "--wait", "20s")
        if fetched["rc"]:
            rig.start_relay(second)
            later = rig.job("fetch", job, "--out", "out", "--wait", "20s")
            need(
                False,
                f"with two of three mirrors up it is {fetched.get('state')} (exit {fetched['rc']}); with all three, {later.get('state')}",
            )


main(globals())
