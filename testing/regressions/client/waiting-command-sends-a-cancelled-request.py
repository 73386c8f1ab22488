"""During an outage, one row of a waiting `batch` is cancelled from another terminal, with the same home."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_request_that_its_home_has_cancelled_is_not_sent_to_run():
    with Rig() as rig:
        line = Line(rig, rtt_s=0.06)
        rig.add_worker("w", rig.add_user(urls=line.urls))
        rig.kill("relay0")
        sheet = rig.sheet(["worker,task,key,tag,seconds", "w,reagent,FC1,S1,5", "w,reagent,FC2,S2,0"])
        batch = rig.spawn("batch", "batch", sheet)
        until(lambda: "FC2" in rig.cli("jobs").stdout, "the saved requests")
        cancel = rig.job("cancel", "w/FC1", "--wait", "2s")
        need(cancel["rc"] == 14 and cancel["cancel_requested"], f"the cancel was not saved: {cancel}")
        if CONTROL:
            rig.kill("batch")
        time.sleep(3)
        rig.start_relay(0)
        until(
            lambda: (
                rig.cli("tasks", "w", "--json", user="alice", ok=False).returncode == 0
                and "leading" in rig.cli("worker", "status", "--dir", rig.folders["w"]).stdout
            ),
            "the worker",
        )
        (rig.spawn("batch", "batch", sheet) if CONTROL else batch).wait(90)
        job = rig.job("status", "w/FC1")
        need(
            not rig.starts()["S1"] and not job["started"],
            f"the home had the cancel before any request left, yet the job is {job['state']} with started={job['started']}; starts: {dict(rig.starts())}",
        )


main(globals())
