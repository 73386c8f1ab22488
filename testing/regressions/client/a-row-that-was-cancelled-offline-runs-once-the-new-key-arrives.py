"""With no relay, a laptop cancels two pending rows of a sheet. The desktop changes the key, and the laptop gets it and
repeats the sheet for its third row. With CONTROL=1 the key stays."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_cancelled_rows_do_not_run():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user()), second_machine(rig), rig.kill("relay0")
        sheet = rig.sheet(["worker,task,key,tag", *(f"w,reagent,FC{it},FC{it}" for it in (1, 2, 3))])
        lines = rig.cli("batch", sheet, "--wait", "1s", user="laptop", ok=False).stdout.splitlines()
        jobs = {it["key"]: it["job"] for it in map(json.loads, lines)}
        for job in (jobs["FC1"], "w/FC2"):
            said = rig.job("cancel", job, "--wait", "1s", user="laptop")
            need(said.get("cancel_requested"), "set-up: no cancel is saved")
        rig.start_relay(0), rig.cli("run", "w", "spend", "tag=warm")
        if not CONTROL:
            rig.cli("rotate-key")
            shutil.copy(rig.dir / "alice/identity", rig.dir / "laptop/identity")
        rig.cli("batch", sheet, "--wait", "30s", user="laptop", ok=False)
        ran = sorted(set(rig.starts()) - {"warm"})
        need(ran == ["FC3"], f"only FC3 was not cancelled, but {ran} ran")


main(globals())
