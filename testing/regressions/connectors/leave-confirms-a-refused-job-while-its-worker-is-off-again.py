"""A worker refuses a left job, is mended, and goes off again. The command is repeated. In the control the home has heard the refusal."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_repeated_leave_that_exits_with_0_leads_to_a_run():
    with Rig(relays=3) as rig:
        rig.add_worker("w", far_user(rig))
        rig.cli("run", "w", "spend", "tag=warm")
        stop(rig)
        leave = ("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", "--wait", "20s")
        rig.cli(*leave)
        config = rig.folders["w"] / "worker.toml"
        config.write_text(config.read_text().replace("tasks.reagent", "tasks.serviced"))
        start(rig)
        time.sleep(4)
        change_tasks(rig, "tasks.serviced", "tasks.reagent")
        if CONTROL:
            need(rig.job("status", "w/FC1")["state"] == "refused", "set-up: it was not refused")
            rig.cli("tasks", "w")
        time.sleep(12)
        stop(rig)
        # A fix may tell the refusal first, so the command gets a second try.
        need(any(rig.job(*leave)["rc"] == 0 for _ in range(2)), "the repeat was not taken")
        start(rig)
        with contextlib.suppress(SystemExit):
            until(lambda: rig.starts()["FC1"], "", 15)
        need(rig.starts()["FC1"], f"the repeat exited with 0, and is {rig.job('status', 'w/FC1')['state']}")


main(globals())
