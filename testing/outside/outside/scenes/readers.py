"""Who may read a job: colleagues, groups, and an identity that has been replaced."""

from functools import partial

from .. import privacy
from ..daemon import until
from ..probes import Probes
from ..record import Json
from ..site import tasks
from .copies import holders
from .fleet import Fleet
from .rig import WAIT_SECONDS, Person, Rig

LARGE = f"bytes={1 << 20}"


def colleagues(rig: Rig) -> None:
    worker, gate = rig.set_up(), rig.gate()
    user, reader, other = (rig.person(name) for name in ("u0", "u1", "u2"))
    shared, own = user.run("shared", LARGE, "--reader=u1", task="needs-key"), user.run("own", LARGE)
    data = user.fetch("w0/shared")[1]
    for name in (shared["job"], "w0/shared"):
        said, got = rig.person("u1").fetch(name)
        rig.expect_same(71, "a reader gets the outcome", said, shared)
        rig.expect(71, "a reader gets the files", data and got == data, said)
    _expect_unread(rig, "a colleague who is not named", other, shared)
    _expect_unread(rig, "the reader of another job", reader, own)
    user.run("shared", LARGE, "--reader=u2", task="needs-key")
    rig.person().run("shared", LARGE, "--reader=u2", task="needs-key")
    _expect_unread(rig, "a colleague who is named only in a repeat", other, shared)
    typo = user.run("typo", "--reader=u11")
    rig.expect_job(71, "an unknown reader gets the request refused", typo, state="refused")

    running = user.submit("running", f"gate={gate.param}", "--reader=u1", task="needs-key")
    rig.await_start("running")
    for name in (running["job"], "w0/running"):
        reader.call("cancel", name, "--wait=2s")
    reader.call("delete", shared["job"])
    gate.open()
    rig.expect_job(71, "a reader cancels nothing", user.wait("w0/running"), state="succeeded")
    rig.expect(71, "a reader deletes nothing", rig.person().fetch("w0/shared")[1] == data)

    def listed(name: str, *options: str) -> set[str]:
        return {job["key"] for job in rig.person(name).lines("jobs", "--worker=w0", *options) if "key" in job}

    seen = [listed("u0"), listed("u1"), listed("u1", "--shared"), listed("u2", "--shared")]
    due = [{"shared", "own", "running"}, set(), {"shared", "running"}, set()]
    rig.expect(72, "`jobs --worker` lists a user's jobs, and those shared with them", seen == due, seen)

    effect = tasks(rig.counter).split("\n[tasks.")[1]
    rig.configure("\n[tasks." + effect.replace("effect]", "open]") + 'readers = ["u2"]\n')
    rig.must("allow", "u0", rig.site.users["u0"])
    by_default = user.run("default", task="open")
    rig.expect_same(71, "a task's readers read its jobs", other.wait(by_default["job"]), by_default)
    _expect_unread(rig, "a task's reader, after `--private`", other, user.run("p", "--private", task="open"))
    _expect_unread(rig, "a task's reader, after `--reader`", other, user.run("r", "--reader=u1", task="open"))

    informed = rig.person("u1")
    informed.wait(shared["job"])  # This home now has the result's key, and no file.
    worker.back_up()
    rig.must("revoke", "u1")
    worker.roll_back()
    worker.start()
    _expect_unread(rig, "a revoked reader, on a restored worker", rig.person("u1"), shared)
    _expect_no_download(rig, "a revoked reader", informed, shared)


def groups_of_readers(rig: Rig) -> None:
    fleet = Fleet(rig, 1)
    fleet.must("allow", "genomics")
    user, outsider = fleet.join("ada"), fleet.join("outsider")
    member = fleet.join("member", "--group=genomics")
    member.run("first")
    shared = user.run("shared", LARGE, "--reader=@genomics")
    rig.expect(71, "a group's member reads the job", rig.copy_of(member).fetch(shared["job"])[1])
    _expect_unread(rig, "a person outside the group", outsider, shared)
    member.wait(shared["job"])
    fleet.must("allow", "member")
    fleet.confirm("group", "genomics", "--remove=member", "--add=outsider")
    said, data = outsider.fetch(shared["job"])
    rig.expect(71, "a new member reads the group's earlier jobs", data, said)
    _expect_unread(rig, "a former member", rig.person("member"), shared)
    _expect_no_download(rig, "a former member", member, shared)


def mirror_that_was_away(rig: Rig) -> None:
    """It returns after a rotation, while the worker is off."""
    worker, user = rig.set_up(), rig.person()
    job, thief = user.run("secret", LARGE), rig.person()
    thief.wait("w0/secret")
    until("every mirror to be level", partial(worker.is_mirrored, level=True))
    away = holders(rig.relays)[0]
    away.kill()
    rig.expect_job(30, "`rotate-key` works with a mirror away", user.call("rotate-key"), code=0)
    worker.stop()
    away.start()
    until("the node to be back", lambda: rig.person("u1", adds=[]).call("doctor")["code"] == 0)
    said, data = thief.fetch(job["job"], seconds=8)
    rig.expect(30, "a mirror that was away gives the old identity no file", data is None, said)
    said = rig.person(adds=[]).call("status", f"{rig.site.workers['w0']}/secret")
    rig.expect(30, "nor an outcome", not said.get("outcome_digest"), said)
    said, data = user.fetch(job["job"])
    rig.expect(30, "the new identity gets the file", data, said)


def _expect_unread(rig: Rig, who: str, person: Person, job: Json) -> None:
    """Asks with the command line, and with the check's own client, which has no scruples."""
    said, data = person.fetch(job["job"], seconds=3)
    rig.expect(71, f"{who} fetches nothing", data is None and not said.get("outcome_digest"), said)
    job_id, told = bytes.fromhex(job["job"]), set[int]()
    questions: list[list[object]] = [[privacy.WATCH, job_id, False], [privacy.REQUEST, job_id]]
    ask = partial(privacy.told_of, [*questions, [privacy.LOG, job_id, 0, 0]], told)
    probes = Probes(rig.site, rig.record, WAIT_SECONDS)
    until("a card", lambda: probes.persist(person.client.user, "w0", ask) is not None)
    rig.expect(71, f"{who} is told nothing", not told, told)


def _expect_no_download(rig: Rig, who: str, person: Person, job: Json) -> None:
    """`person` has the outcome, and so the key to its files."""
    worker = rig.workers["w0"]
    until("every mirror to be level", partial(worker.is_mirrored, level=True))
    until(f"the mirrors to refuse {who}", lambda: rig.copy_of(person).fetch(job["job"], 3)[1] is None)
    worker.stop()
    said, data = person.fetch(job["job"], seconds=3)
    rig.expect(71, f"{who} gets no file from the mirrors", data is None, said)
    worker.start()


SCENES = [colleagues, groups_of_readers, mirror_that_was_away]
