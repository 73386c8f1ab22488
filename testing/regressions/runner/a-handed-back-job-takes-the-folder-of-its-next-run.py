"""A pool's job waits on a member whose owner edits its task. The member hands it back and gets it again, while it is deleting another
job's many files. With CONTROL=1 that deletion is over by then."""

from pools import *

FILES = 200_000


def case_the_job_keeps_its_folder():
    with Rig() as rig:
        lab, jobs = rig.lab, rig.dir / "ws0.jobs/jobs"
        script = f'echo A >> {rig.counter}; cat "$1" > first; until [ -e {lab}/go ]; do sleep 0.05; done; echo two > "$SEALRUN_OUT/second"'
        tasks = shell_task("analyse", script, "reads", more='timeout = "1h"')
        make_pool(rig, [1], tasks + shell_task("tiles", f"seq {FILES} | xargs touch"))
        (rig.dir / "reads").write_text("one\n")
        tiles = rig.job("submit", "ws0", "tiles", "--key", "tiles")["job"]
        rig.cli("submit", "ws0", "spend", "tag=direct", "seconds=held", "--key", "direct")
        rig.cli("submit", "cpu", "analyse", "reads=reads", "--key", "A")
        until(
            lambda: rig.job("worker", "status", "--dir", "ws0")["queued"] == 2, "the member to queue it", 60
        )
        config = rig.dir / "ws0/worker.toml"
        config.write_text(config.read_text().replace('timeout = "1h"', 'timeout = "2h"'))
        rig.cli("worker", "reload", "--dir", "ws0")
        rig.cli("wait", "ws0/tiles", "--wait", "200s")
        expect_set_up((jobs / tiles).exists(), "the tiles were deleted at once")
        if os.environ.get("CONTROL"):
            until(lambda: not (jobs / tiles).exists(), "the deletion", 120)
        rig.let_end("direct")
        until(lambda: rig.starts()["A"], "the start", 60)
        expect_set_up(os.environ.get("CONTROL") or (jobs / tiles).exists(), "the deletion ended first")
        until(lambda: not (jobs / tiles).exists(), "the deletion", 120)
        time.sleep(2)
        (lab / "go").touch()
        job = rig.job("fetch", "cpu/A", "--out", "got", "--wait", "60s")
        files = sorted(it.name for it in (rig.dir / "got").glob("*"))
        need(
            job["state"] == "succeeded" and files == ["first", "second"],
            f"it is {job['state']} with {files}: {job['note']}",
        )


main(globals())
