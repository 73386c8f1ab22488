"""Every walk ends so: all jobs end, each home agrees with the counter, and fetches with the workers off."""

from model import OVER, demand
from moves import FILE, KEYS, MEMBERS, NONE, PERSON, WORKERS
from walker import IDLE_LIMIT, Walker, name_of


def finish(walker: Walker) -> None:
    world = walker.world
    for file in world.mode_files():
        if file.suffix == ".hold":
            file.unlink()
    walker.do_online()
    for worker in WORKERS:
        walker.do_start(worker)
        walker.do_resume(worker)
    for move in (("grant",), ("members", *MEMBERS), ("probe",)):
        walker.take(move)
    for home in PERSON:
        walker.do_resend(home)
    for home in PERSON:
        await_jobs(walker, home)
    for home in PERSON:
        mend_sheet(walker, home)
    results = [(home, name) for home in PERSON for name in agree(walker, home)]
    for home in PERSON:
        check_events(walker, home)
    walker.model.check()
    for worker in (*WORKERS, "hub"):
        world.stop(worker)
    for home, name in results:
        fetch(walker, home, name)


def await_jobs(walker: Walker, home: str) -> None:
    """`status` comes first, since `wait` would send a pending request."""
    for job in walker.world.ask(home, "jobs")[1]:
        if job["state"] in ("pending", "accepted", "running"):
            (job,) = walker.world.ask(home, "status", job["job"])[1]
        if job.get("state") in ("accepted", "running"):
            (job,) = walker.world.ask(home, "wait", job["job"], "--wait", IDLE_LIMIT)[1]
            demand(job.get("state") in OVER, "3 a job never ends", f"{job.get('job')}: {job.get('waiting')}")


def mend_sheet(walker: Walker, home: str) -> None:
    """With every task sound, a retry leaves no row failed, but for reagents and their steps."""
    for file in walker.world.mode_files():
        file.unlink()
    walker.model.ask_anew(walker.row_names(home))
    answers = walker.run_sheet(home, "--retry-failed", "--wait", IDLE_LIMIT)
    states = {name: job["state"] for name, job in answers.items()}
    is_marked = any(it.event == "mark" for it in walker.world.counter())
    for name, (place, task, label, source) in zip(walker.row_names(home), walker.rows, strict=True):
        is_reagent = task == "reagent" or (is_marked and place == "w")
        has_input = source in (NONE, FILE) or states.get(name_of(home, source)) == "succeeded"
        if name in states and has_input and not is_reagent:
            allowed = ("succeeded", "conflict") if label in KEYS else ("succeeded",)
            demand(states[name] in allowed, f"5 a mended row is {states[name]}", f"{home} on {name}")


def agree(walker: Walker, home: str) -> list[str]:
    """Returns the successes among the keys of that home's person."""
    model, successes = walker.model, []
    for name in sorted(model.asked):
        _, place, label = name.split(".")
        if label[0] in "KS" and name == name_of(home, f"{place}/{label}"):
            job, runs = (
                walker.do_status(home, f"{place}/{label}"),
                model.entries(name, "start", "pass", "fail"),
            )
            has_passed = bool(runs) and runs[-1].event == "pass"
            if job.get("state") == "succeeded" and job["params"]["tag"] == name:
                demand(has_passed, "5 success although the last run did not pass", name)
                successes.append(name)
            elif job.get("state") != "cancelled" or not job["started"]:
                demand(not has_passed, "5 a home hides a success", f"{home} on {name}")
    return successes


def check_events(walker: Walker, home: str) -> None:
    ended: dict[str, str] = {}
    for event in walker.world.ask(home, "events")[1]:
        job, state = event["job"], event["state"]
        demand(ended.get(job, state) == state, "5 events go back", f"{job}: {ended.get(job)}, {state}")
        if state in OVER:
            ended[job] = state
    for job in walker.world.ask(home, "jobs")[1]:
        if job["state"] in OVER:
            demand(ended.get(job["job"]) == job["state"], "5 events miss an end", f"{home} on {job['job']}")


def fetch(walker: Walker, home: str, name: str) -> None:
    out = walker.rig.dir / "out" / home / name
    code, _ = walker.world.ask(
        home, "fetch", "/".join(name.split(".")[1:]), "--out", str(out), "--wait", "30s"
    )
    demand(code == 0, "5 no result while the workers are off", f"{home} on {name}")
    run = walker.model.entries(name, "pass")[-1].run
    demand((out / "run").read_text().strip() == run, "5 another run's result", f"{home} on {name}")
