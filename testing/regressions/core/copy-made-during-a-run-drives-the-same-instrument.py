"""A worker loses its line during a run. Its folder is then copied, so the copy lacks no entry, and starts on a machine that
reaches the same instrument. The control cuts the power instead, after which the queue must go on unasked."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_copy_that_lacks_nothing_leaves_the_instrument_to_the_run():
    with Rig(relays=3) as rig:
        line, folder = worker_behind_a_line(rig, instrument(rig)), rig.folders["w"]
        stop(rig), start_under(rig, "w", folder, *OTHER_MACHINE)
        occupy_the_instrument(rig)
        queued = rig.job("submit", "w", "drive", "seconds=0")["job"]
        time.sleep(2)
        if TRIGGER:
            line.is_cut = True
            copy_live("cp", "-aT", folder, folder := rig.dir / "copy")
            # Another machine does not have the original's run folder.
            (folder / "run-folder").unlink(missing_ok=True)
            dial_directly(rig, folder)
        else:
            rig.kill("w")
            time.sleep(1)
        start_under(rig, "next", folder, *OTHER_MACHINE)
        rig.cli("run", "w", "spend", "tag=other", "--wait", "60s")
        if TRIGGER:
            job = rig.job("wait", queued, "--wait", "10s")
            need(not rig.starts()["clash"], "the copy started a run while the original's held the instrument")
            need(job["state"] == "accepted", f"the queued job is {job['state']}")
            rig.kill("w")
            time.sleep(1)
            rig.cli("worker", "resume", "--dir", folder)
        job = rig.job("wait", queued, "--wait", "30s")
        need(job["state"] == "succeeded" and rig.starts()["held"] == 2, f"the queued job is {job['state']}")


main(globals())
