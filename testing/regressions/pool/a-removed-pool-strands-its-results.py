"""Removing a pool either keeps its uncollected results within reach, or is refused."""

from pools import *


def case_removed():
    with Rig() as rig:
        make_pool(rig, [2, 2])
        job = rig.job("submit", "cpu", "spend", "tag=kept", "--key", "kept", "--leave")["job"]
        until(lambda: rig.starts().get("kept"), "the job to start", 60)
        time.sleep(5)
        rig.cli("fleet", "remove", "cpu", "--wait", "30s", ok=False)
        fetched = rig.cli("fetch", job, "--out", "out", "--wait", "20s", ok=False)
        need(fetched.returncode == 0, f"the result is stranded: {fetched.stderr}")
        rig.cli("fleet", "remove", "cpu", "--give-up")
        need(
            rig.cli("run", "cpu", "spend", "tag=late", "--wait", "10s", ok=False).returncode,
            "it still runs jobs",
        )


main(globals())
