"""A run's output has left early. Its last file passes `max_output`, so its folder is set aside. Just after the outcome, the worker is
killed and its mirrors lose their copies. Its disk is sound, so the result must outlast its return. CONTROL=1 leaves the mirrors alone."""

from instruments import *


def case_the_worker_has_the_result():
    with Rig(relays=3) as rig:
        script = f"{rig.task} {rig.counter} run 0 {200 * MB} 0; until [ -e {rig.lab}/go ]; do sleep 0.1; done"
        script += f"; truncate -s {300 * MB} late"
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("write", script, more=f"max_output = {250 * MB}")
        )
        rig.cli("submit", "w", "write", "--key", "K")
        until(lambda: (rig.job("status", "w/K")["delivered_bytes"] or 0) > 190 * MB, "early segments", 120)
        (rig.lab / "go").touch()
        job = rig.job("wait", "w/K", "--wait", "120s")
        rig.kill("w")
        expect_set_up("what was not delivered is kept" in job["note"], f"nothing is kept: {job['note']}")
        for index in range(0 if os.environ.get("CONTROL") else 3):
            rig.kill(f"relay{index}")
            shutil.rmtree(rig.dir / f"relay{index}/mirror/blobs")
            rig.start_relay(index)
        start(rig)
        done = rig.cli("fetch", "w/K", "--out", "got", "--wait", "60s", ok=False)
        need(rig.intact("run", "got"), f"the result is lost: {done.stderr[-300:]!r}")


main(globals())
