"""An administrator cancels one of a worker's 400 queued jobs from afar, by the start of its ID."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def queue(rig):
    rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "seq")
    until(lambda: rig.cli("tasks", "seq", ok=False).returncode == 0, "seq to join", 60)
    rig.cli("worker", "pause", "--dir", rig.dir / "seq")
    count = 150 if CONTROL else 400
    sheet = rig.sheet(["worker,task,key,tag"] + [f"seq,spend,K{row}x,t{row}" for row in range(count)])
    rig.spawn("batch", "batch", sheet)
    rows = lambda: json.loads(rig.cli("worker", "export", "--dir", rig.dir / "seq", "--json").stdout)
    until(lambda: len(rows()) == count, "the queue", 120)
    return sorted(row["job"] for row in rows())


def case_an_id_as_it_is_printed():
    with Rig() as rig:
        done = rig.cli("fleet", "cancel", "seq", queue(rig)[-1][:12], "--wait", "60s", ok=False)
        need(done.returncode == 0, f"a queued job cannot be cancelled: {done.stderr.strip()}")


main(globals())
