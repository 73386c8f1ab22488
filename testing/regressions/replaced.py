"""A job succeeds on two mirrors. Its worker loses its disk, and is recovered from the third alone, which saw only the start."""

from mirrors import *

TRIGGER = not os.environ.get("CONTROL")


def succeed_without(rig, third):
    rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
    second_machine(rig), second_machine(rig, "third")
    rig.job("submit", "w", "reagent", "tag=FC1", "seconds=4", "--key", "FC1")
    until(lambda: rig.starts()["FC1"], "the start")
    time.sleep(1)
    rig.kill(third)
    ended = rig.job("wait", "w/FC1", "--wait", "40s")
    expect_set_up(ended.get("state") == "succeeded", f"the job ended as {ended}")
    time.sleep(8)
    rig.kill("w")
    remove_the_workers_folders(rig)
    return ended


def recover(rig, flags=(), dead=(), out_of_reach=()):
    """Returns the job as the recovered worker signs it, and stops that worker."""
    folder = rig.folders["w"]
    command = rig.spawn("recover", "worker", "recover", "--dir", folder, rig.addresses["w"], *flags)
    if dead:
        until(lambda: "declare-dead" in (rig.dir / "recover.err").read_text(), "the advice", 90)
    for address in dead:
        rig.cli("worker", "mirrors", "--dir", folder, "--declare-dead", address)
    expect_set_up(command.wait(90) == 0, (rig.dir / "recover.err").read_text())
    for url in out_of_reach:
        config = folder / "worker.toml"
        config.write_text(config.read_text().replace(f'"{url}", ', ""))
    start(rig)
    job = rig.job("wait", "w/FC1", "--wait", "40s", user="laptop")
    need(job.get("state") == ("unknown" if TRIGGER else "succeeded"), f"it was recovered as {job}")
    listed = rig.cli("jobs", "--worker", "w", "--json", user="laptop").stdout
    need("interrupted" not in listed, f"the worker lists {listed}")
    time.sleep(12)
    stop(rig)
    return job


def need_no_other_outcome(rig, ended, recovered, were_away=True):
    """`ended` is the job as its user saw it before the losses. Mirrors that were away must serve no outcome at all."""
    time.sleep(5)
    last = rig.job("wait", "w/FC1", "--wait", "20s", user="third")
    allowed = (ended["outcome_digest"], None) if TRIGGER else (ended["outcome_digest"],)
    for job in recovered, last:
        need(
            job.get("outcome_digest") in allowed,
            f"the job is succeeded on one machine, and {job.get('state')} on another",
        )
    need(not (TRIGGER and were_away and last.get("outcome_digest")), "the old mirrors served their outcome")
    note = recovered["note"] or ""
    need(("after a gap" in note) == TRIGGER, f"the note is {note!r}")
    return f"{recovered['state']}, then {last.get('state') or last['error']['code']}"
