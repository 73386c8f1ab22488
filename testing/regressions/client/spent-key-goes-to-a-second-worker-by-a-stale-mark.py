"""Two workers name their reagent's task differently. The home's saved word on `require_key` is not that of the run."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))
MARK, NO_MARK = "require_key = true", "# no mark"


def edit(rig, worker, old, new):
    config = rig.folders[worker] / "worker.toml"
    config.write_text(config.read_text().replace(old, new))
    rig.cli("worker", "reload", "--dir", rig.folders[worker])


@contextlib.contextmanager
def two_workers():
    with Rig() as rig:
        me = rig.add_user()
        rig.add_worker("w", me)
        rig.add_worker("v", me)
        edit(rig, "v", "[tasks.reagent]", "[tasks.seq]")
        yield rig
        need(
            rig.starts() == {"S1": 1}, f"both runs needed their key, and the starts are {dict(rig.starts())}"
        )


def case_the_first_worker_drops_its_mark_after_the_run():
    with two_workers() as rig:
        rig.cli("submit", "w", "reagent", "tag=S1", "seconds=1", "--key", "FC1")
        time.sleep(2)
        if not CONTROL:
            edit(rig, "w", MARK, NO_MARK)
        rig.cli("workers")
        rig.cli("run", "v", "seq", "tag=S1", "--key", "FC1", ok=False)


def case_it_is_left_for_a_worker_that_was_last_seen_before_its_mark():
    with two_workers() as rig:
        edit(rig, "v", MARK, NO_MARK)
        rig.cli("workers")
        edit(rig, "v", NO_MARK, MARK)
        if CONTROL:
            rig.cli("workers")
        rig.kill("v")
        rig.cli("run", "w", "reagent", "tag=S1", "--key", "FC1")
        left = rig.job("submit", "v", "seq", "tag=S1", "--key", "FC1", "--leave")
        rig.start_worker("v")
        if not CONTROL:
            need(rig.job("wait", left["job"], "--wait", "30s")["state"] == "refused", "it was not refused")


main(globals())
