"""An administrator throws a worker's folder away if `worker retire`, or `worker stop --wait`, exits with 0."""

from sites import *


def worker(rig, *words):
    return rig.cli("worker", *words, "--dir", rig.folders["w"], ok=False)


def case_results_and_queued_inputs_outlast_a_retired_folder():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("count", 'wc -c < "$1"', "reads"))
        rig.cli("run", "w", "reagent", "tag=FC1", "bytes=3000000", "--key", "FC1")
        (rig.dir / "reads").write_bytes(os.urandom(1_000_000))
        worker(rig, "pause"), rig.cli("submit", "w", "count", "reads=reads", "--key", "queued")
        done = worker(rig, "retire")
        need(done.returncode == 0, done.stderr)
        lose_the_workers_disk(rig), worker(rig, "resume")
        rig.cli("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        need(rig.intact("FC1", "got"), "the result is lost")
        need(rig.job("wait", "w/queued", "--wait", "30s").get("stdout") == "1000000\n", "the input is lost")


def case_an_earlier_stop_proves_nothing():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", *FC1, "bytes=100")
        need(worker(rig, "stop", "--wait").returncode == 0, "set-up: the first stop failed")
        empty_node(rig, 0)
        for done in worker(rig, "retire"), worker(rig, "stop", "--wait"):
            need(done.returncode == 1 and "start the worker" in done.stderr, f"it said {done.stderr!r}")


def case_output_that_was_never_delivered_needs_the_folder():
    with Rig() as rig:
        task = shell_task("big", "head -c 3000000 /dev/urandom > data", more='max_output = "1MiB"')
        rig.add_worker("w", rig.add_user(), tasks=task)
        rig.cli("run", "w", "big", "--key", "big", ok=False)
        done = worker(rig, "retire")
        need(done.returncode == 1 and "worker kept" in done.stderr, f"it said {done.stderr!r}")


def case_a_file_that_is_in_no_result_needs_the_folder():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("astray", "echo ACGT | tee log ../../reads"))
        rig.cli("run", "w", "astray")
        until((rig.dir / "w.jobs/left/reads").exists, "the file to be set aside")
        done = worker(rig, "retire")
        need(done.returncode == 1 and "w.jobs/left" in done.stderr, f"it said {done.stderr!r}")


main(globals())
