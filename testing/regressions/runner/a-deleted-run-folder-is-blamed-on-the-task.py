"""Somebody tidies away the run folder of a worker that is idle. The control leaves it."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")


def attempt(tidy):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        time.sleep(1)
        if TRIGGER:
            tidy(rig.dir / "w.jobs")
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1")
        is_told = lambda: "run folder" in rig.cli("status", "w/FC1", ok=False).stdout
        until(lambda: rig.starts()["FC1"] or is_told(), "a start, or the true reason")
        stop(rig), start(rig)
        rig.cli("wait", "w/FC1", "--wait", "30s")
        need(rig.starts()["FC1"] == 1, f"it started {rig.starts()['FC1']} times")


def case_it_is_deleted():
    attempt(shutil.rmtree)


def case_it_is_moved():
    attempt(lambda folder: folder.rename(folder.with_name("trash")))


main(globals())
