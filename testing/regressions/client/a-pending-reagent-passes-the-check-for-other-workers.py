"""FC1 is pending for `w`, and the home's other machine has run it on `spare`. With CONTROL=1 both workers mark
the task `require_key`, and no file is missing."""

from steps import *
from synchronised import CONTROL, rsync

FC1 = ("reagent", "tag=FC1", "--key", "FC1", "--wait")


@contextlib.contextmanager
def pending_and_run_elsewhere(is_marked):
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner), rig.add_worker("spare", owner, tasks=QC)
        if not is_marked:
            change_tasks(rig, "require_key = true", ""), rig.cli("tasks", "w")
        rsync(rig.dir / "alice", rig.dir / "laptop"), rig.kill("relay0")
        job = rig.job("submit", "w", *FC1, "1s")["job"]
        rig.start_relay(0), rig.cli("run", "spare", *FC1, "90s", user="laptop")
        own = set(rig.dir.glob("alice/outbox/0000000*"))
        rsync(rig.dir / "laptop", rig.dir / "alice"), rig.cli("jobs")
        writers = {it.name.partition("@")[0] for it in own}
        yield rig, {it.name.partition("@")[0] for it in rig.dir.glob("alice/outbox/0000000*")} - writers
        rig.cli("run", "w", *FC1, "30s", ok=False), rig.cli("wait", job, "--wait", "30s", ok=False)
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")


def case_only_the_other_worker_marks_the_task():
    with pending_and_run_elsewhere(is_marked=CONTROL):
        pass


def case_the_home_knows_that_it_lacks_a_file():
    with pending_and_run_elsewhere(is_marked=True) as (rig, [segment]):
        if not CONTROL:
            for file in list(rig.dir.glob(f"alice/outbox/**/{segment}*")):
                file.unlink()
            said = rig.job("run", "w", *FC1, "30s")
            need(said.get("error", {}).get("code") == "damaged_outbox", "set-up: no damage was noticed")


main(globals())
