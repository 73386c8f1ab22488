"""A worker leaves its fleet, and is sent FC1 while it is alone. The fleet must not take that key for unused."""

from sites import *


@contextlib.contextmanager
def site():
    """Carl has a grant of the workstation's own."""
    with Rig(relays=3) as rig:
        two_instruments(rig)
        rig.folders["seq"] = rig.dir / "seq"
        rig.addresses["seq"] = rig.cli("worker", "address", "--dir", rig.dir / "seq").stdout.strip()
        rig.add_colleague("carl", "seq")
        rig.cli("run", "seq", "spend", "tag=carl", user="carl")
        yield rig


def leave(rig):
    config = rig.dir / "seq/worker.toml"
    config.write_text(re.sub(r"(?m)^fleet = .*", "", config.read_text()))
    rig.cli("worker", "reload", "--dir", rig.dir / "seq")
    rig.cli("worker", "resume", "--dir", rig.dir / "seq")


def case_it_is_awaited_when_it_joins_again():
    with site() as rig:
        rig.cli("fleet", "remove", "seq", "--wait", "30s"), leave(rig)
        rig.cli("run", "seq", *FC1, user="carl")
        rig.kill("seq"), enrol(rig, "back", "seq")
        rig.job("run", "seq2", *FC1[:-1], "3s", user="bob")
        started_once(rig)
        until(lambda: rig.job("fleet", "coordinator")["awaited"] == ["back"], "a wait for its keys")
        rig.start_worker("seq")
        job = rig.job("run", "seq2", *FC1, user="bob")
        need(job["state"] == "conflict", f"Bob's job is {job['state']}")
        started_once(rig)


def case_a_key_that_it_was_asking_for_does_not_start():
    """The coordinator may hold that key, and `fleet free` then says that it has not started."""
    with site() as rig:
        # A batch that is already under way would keep FC1 from being asked for.
        rig.cli("run", "seq", "reagent", "tag=last", "--key", "last")
        rig.processes["hub"].send_signal(signal.SIGSTOP)
        waiting = lambda: str(rig.job("submit", "seq", *FC1[:-1], "3s", user="carl").get("waiting"))
        until(lambda: "does not answer" in waiting(), "a call that gets no answer")
        leave(rig)
        rig.processes["hub"].send_signal(signal.SIGCONT)
        job = rig.job("run", "seq", *FC1, user="carl")
        need(job["started"] is False and not rig.starts()["FC1"], f"the held key's job is {job['state']}")
        rig.cli("worker", "forget-keys", "--dir", rig.dir / "seq", "carl", "FC1")
        rig.cli("run", "seq", *FC1, "--again", user="carl")
        started_once(rig)


main(globals())
