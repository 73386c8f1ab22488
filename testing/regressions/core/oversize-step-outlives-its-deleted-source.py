"""A step takes a file that is too large for its worker's disk, and its source is then deleted.
CONTROL=1 takes one that is only too large for the free room."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_step_fails_once_its_source_is_gone():
    with Rig() as rig:
        alice = rig.add_user()
        rig.add_worker("w", alice)
        rig.add_worker(
            "v", alice, under=rig.small_disk(100), tasks=shell_task("use", 'wc -c < "$1"', "reads")
        )
        rig.cli(
            "run", "w", "spend", "tag=big", f"bytes={50_000_000 if CONTROL else 60_000_000}", "--key", "big"
        )
        rig.cli("submit", "v", "use", "reads=sealrun://w/big/data.bin", "--key", "B")
        until(lambda: "room on" in (rig.job("status", "v/B")["waiting"] or ""), "the wait for room")
        rig.cli("delete", "w/big")
        job = rig.job("wait", "v/B", "--wait", "60s")
        need(
            job["state"] == "failed", f"its source is gone, and the step is {job['state']}: {job['waiting']}"
        )


main(globals())
