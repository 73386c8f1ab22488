"""The coordinator is moved to a worker on a slow line, and its old host is retired, as the guide says. The fleet has some
thousands of keys. CONTROL=1 adds `--wait` to the move."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_reagents_go_on():
    with Rig() as rig:
        fleet_with_a_hub(rig)
        until(lambda: not rig.cli("tasks", "seq", ok=False).returncode, "seq to join", 60)
        rig.cli("worker", "pause", "--dir", "seq")
        sheet = rig.sheet(["worker,task,key,tag", *(f"seq,reagent,FC{row},x" for row in range(10, 4010))])
        rig.spawn("sheet", "batch", sheet)
        until(lambda: rig.job("worker", "status", "--dir", "seq")["queued"] == 4000, "the keys", 120)
        rig.kill("sheet"), add_fleet_worker(rig, "seq2")

        line = Line(rig)
        enrol(rig, "far", "far")
        config = rig.dir / "far/worker.toml"
        config.write_text(config.read_text().replace(rig.urls[0], line.urls[0]))
        rig.start_worker("far")
        until(lambda: "far" not in rig.job("fleet", "allow", "x", "--wait", "20s")["unconfirmed"], "far", 60)
        line.bytes_per_s = 12_000
        moved = rig.cli("fleet", "coordinator", "far", *(("--wait", "120s") if CONTROL else ()), ok=False)
        if moved.returncode or rig.cli("worker", "retire", "--dir", "hub", ok=False).returncode:
            return "a command objects"
        rig.kill("hub"), shutil.rmtree(rig.dir / "hub"), rig.cli("fleet", "remove", "hub", ok=False)
        line.bytes_per_s = 0

        job = rig.job("run", "seq2", *FC1)
        need(
            job.get("state") == "succeeded",
            f"the move said {moved.stdout!r}. A reagent waits: {job.get('waiting')}",
        )


main(globals())
