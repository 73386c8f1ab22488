"""Settings and commands that decide how long results stay, or that give them up."""

import resource
import time
from concurrent.futures import ThreadPoolExecutor

from ..daemon import until
from ..record import Json
from .custody import MIB, Owed
from .retention import DAY, HOUR, LARGE, Clock
from .rig import Person, Rig


def longer_retention(rig: Rig) -> None:
    clock = Clock(rig, running=True)
    worker, user = rig.set_up(settings='retention = "20d"'), rig.person()
    jobs = [user.run(f"unkeyed-{size}", f"bytes={size}", key=None) for size in (10, MIB)]
    files = [user.fetch(job["job"])[1] for job in jobs]
    for seconds in [*range(DAY, 20 * DAY, DAY), 20 * DAY - HOUR]:
        clock.set(seconds)
        user.run(f"at-{seconds}")
    for when in ("from the worker", "once it has lost its disk"):
        for job, data in zip(jobs, files, strict=True):
            said, again = rig.person().fetch(job["job"])
            rig.expect_same(95, f"an outcome lasts for a longer `retention`, {when}", said, job)
            rig.expect(95, f"so does its file, {when}", data and again == data, said)
        rig.recover()
        until("the worker to serve", worker.is_mirrored)


def given_up(rig: Rig) -> None:
    rig.set_up()
    user, owed, out = rig.person(), Owed(rig), rig.folder / "rescued"
    owed.add(user, "other", [10, MIB])
    first = user.run("unwanted", LARGE, task="needs-key")
    rig.must("kept", first["job"], f"--out={out}", "--remove")
    copied = [path.stat().st_size for path in out.rglob("data")]
    rig.expect(95, "`kept --remove` first makes its copy", copied == [MIB], copied)
    rig.recover()
    said, data = rig.person().fetch("w0/unwanted")
    rig.expect(95, "that result is gone, also for a rebuilt worker", data is None, said)
    again = rig.person().run("unwanted", LARGE, task="needs-key")
    rig.expect_same(95, "its key stays spent", again, first)
    owed.expect(95, "when another was given up")


def reclaimed(rig: Rig) -> None:
    """Both workers go silent. Only one is named, and it comes back with its disk."""
    rig.set_up(workers=2)
    user, host, owed = rig.person(), Person(rig.owner()), Owed(rig)
    owed.add(user, "owed", [10, MIB])
    other = user.run("other", LARGE, on="w1")
    for worker in rig.workers.values():
        worker.stop()
    time.sleep(3)

    def reclaim(*options: str) -> list[Json]:
        """On each node, is shown what would go and then confirms that."""
        said = []
        for relay in rig.relays:
            command = ["relay", "reclaim", f"--dir={relay.folder}", *options]
            said.append(shown := host.client.call(command)[1][-1])
            host.call(*command, f"--confirm={shown.get('code')}")
        return said

    reclaim()
    for relay in rig.relays:
        said = host.call("relay", "reclaim", f"--dir={relay.folder}", "--silent-for=1s", "--confirm=00000000")
        rig.expect_job(96, "`reclaim` refuses a code that it did not show", said, code=1)
    owed.expect(96, "after `reclaim` with its default, and with a wrong code")
    shown = reclaim("--silent-for=1s", rig.site.workers["w0"])
    said, data = rig.person(adds=[]).fetch(f"{rig.site.workers['w0']}/owed-{MIB}", seconds=5)
    rig.expect(96, "a confirmed `reclaim` deletes that worker's data", data is None, shown)
    said, data = rig.person(adds=[]).fetch(f"{rig.site.workers['w1']}/other")
    rig.expect(96, "it leaves another's", data and said["outcome_digest"] == other["outcome_digest"], said)
    rig.workers["w0"].start()
    rig.await_level()
    rig.recover()
    owed.expect(96, "once its worker has filled the mirrors again, and lost its disk")


def one_mirror(rig: Rig) -> None:
    rig.nodes, rig.link = rig.nodes[:1], rig.link[:1]
    rig.start_relay()
    rig.prepare()
    worker, owed = rig.start_worker("w0"), Owed(rig)

    def is_level() -> bool:
        status = worker.status()
        file = rig.relays[0].folder / "mirror" / "address"
        address = file.read_text().strip() if file.exists() else None
        mirrors = [(m["address"], m["state"], m["lag"]) for m in status.get("journal", {}).get("mirrors", [])]
        return mirrors == [(address, "answering", 0)] and not status["short_of_copies"]

    until("the worker to serve", lambda: worker.status().get("state") == "serving")
    rig.site.enrol("w0", worker.folder, rig.owner().home)
    worker.back_up()
    owed.add(rig.person(), "first")
    worker.roll_back()
    worker.start()
    owed.add(rig.person(), "first")
    until("the worker to have its results back", is_level)
    rig.relays[0].wipe()
    rig.relays[0].start()
    until("a new mirror", (rig.relays[0].folder / "mirror" / "address").exists)
    until("the new mirror to be level", is_level)
    rig.recover()
    owed.expect(97, "with one mirror, after each disk has gone in turn")


def sheet_again(rig: Rig) -> None:
    rig.set_up()
    user, sheet = rig.person(), rig.folder / "plate.csv"
    sheet.write_text("worker,task,key,tag\nw0,needs-key,keyed,keyed\nw0,effect,,keyless\n")
    rig.repeatable.add("keyless")
    for options in ([], ["--again"], []):
        user.lines("batch", sheet, "--wait=90s", *options)
    starts = rig.starts()
    rig.expect(
        98, "`--again` repeats only rows with no key, once", starts == {"keyed": 1, "keyless": 2}, starts
    )


def mirror_with_few_files(rig: Rig) -> None:
    rig.start_relay()
    low = ["sh", "-c", 'ulimit -Sn 256; exec "$@"', "sh"]
    mirror = rig.start(place := rig.folder / "m", *low, "sealrun", "mirror", *rig.link, f"--dir={place}")
    until("the mirror's address", (place / "address").exists)
    soft, _ = resource.prlimit(mirror.process.pid, resource.RLIMIT_NOFILE)
    rig.expect(97, "a lab's mirror raises its limit on open files", soft > 256, soft)


def raced_invitations(rig: Rig) -> None:
    """Four people paste one invitation at once, and then the worker's disk is lost."""
    rig.set_up()
    invitation = rig.must("invite", "guest", "--task=effect")
    guests = [rig.person(f"guest{n}", adds=[]) for n in range(4)]
    with ThreadPoolExecutor() as pool:
        joined = list(pool.map(lambda guest: guest.call("join", invitation, "w0")["code"] == 0, guests))
    rig.expect(98, "one of those who race for an invitation gets in", sum(joined) == 1, joined)
    rig.recover()
    until("the worker to serve", rig.workers["w0"].is_mirrored)
    for n, (guest, has_joined) in enumerate(zip(guests, joined, strict=True)):
        guest.call("add", "w0", rig.site.workers["w0"])
        guest.run(f"guest{n}", "--wait=90s" if has_joined else "--wait=2s")
    ran = [bool(rig.starts()[f"guest{n}"]) for n in range(4)]
    rig.expect(98, "that one alone runs jobs on the rebuilt worker", ran == joined, (ran, joined))


SCENES = [
    longer_retention,
    given_up,
    reclaimed,
    one_mirror,
    sheet_again,
    mirror_with_few_files,
    raced_invitations,
]
