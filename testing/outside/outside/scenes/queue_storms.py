"""Storms about what a queued job waits for: its sources, a GPU and its turn."""

import random
import time
from functools import partial

from .. import counter, record
from ..daemon import Daemon
from ..record import Json
from ..site import TASK
from .rig import Person, Rig
from .storms import ROWS, WAIT, Storm

PRIORITIES = ["urgent", "normal", "low"]
GPUS = ["0", "1", "2"]
SUM_EACH = 'for file; do sha256sum <"$file"; done'
# The kernel refuses a lock that another living job holds. One job in three outlasts a restart.
LOCK_GPUS = """for gpu in $(echo $CUDA_VISIBLE_DEVICES | tr , " "); do
eval "exec $((gpu + 5))<$1/$gpu"; flock -n $((gpu + 5)) || exit 9; echo gpu $gpu; done;
sleep $((RANDOM % 3 ? 0 : 5)).2"""


def steps_in_a_storm(rig: Rig) -> None:
    """Worker w0 makes the sources, and w1 joins them."""
    rig.set_up(workers=2)
    _offer(rig, "join", SUM_EACH, "{files}", 'params.files = { type = "file", many = true }', on="w1")
    rig.must("allow", "u0", rig.site.users["u0"], "--task=join", on="w1")
    storm = Storm(rig, partial(rig.copy_of, rig.person()))
    finished: list[Json] = []

    def join(person: Person, tag: str, sources: list[Json]) -> None:
        began = time.time()
        files = [f"files=sealrun://w0/{source['key']}/data" for source in sources]
        step = person.run(tag, *files, on="w1", task="join")
        made = [each if each["outcome_digest"] else person.wait(each["job"]) for each in sources]
        if any(source["state"] != "succeeded" for source in made):
            rig.expect_job(
                131, "a step fails unstarted without a source", step, state="failed", started=False
            )
            storm.ends(131, step, "failed", began)
        elif storm.ends(131, step, "succeeded", began):
            sums = [source["stdout"].splitlines()[1] for source in made]
            is_read = step["stdout"].splitlines()[1:] == sums
            rig.expect(131, "a step reads each source's bytes, in the order given", is_read, (sums, step))

    def story(person: Person, tag: str) -> None:
        began, sizes = time.time(), [10, 1000, 40 << 10, 200 << 10]
        sources = [person.submit(f"{tag}-{size}", f"bytes={size}", "seconds=1") for size in sizes]
        join(person, tag, [{**each, "outcome_digest": None} for each in random.choices(sources, k=6)])
        ended = [person.wait(source["job"]) for source in sources]
        finished.extend([job for job in ended if storm.ends(131, job, "succeeded", began)])

    def join_without(tag: str, *daemons: Daemon) -> None:
        for daemon in daemons:
            daemon.kill(shims=True)
        join(storm.home(), tag, finished[-ROWS:] + random.choices(finished, k=ROWS))
        rig.expect(131, "a step runs while its sources' worker is off", rig.starts()[tag], tag)
        for daemon in daemons:
            daemon.start()

    story(storm.home(), "first")
    maker, node = rig.workers["w0"], random.choice(rig.relays)
    storm.more_faults["w0 is off for a whole step"] = partial(join_without, "off", maker)
    storm.more_faults["w0 and a node are off for a whole step"] = partial(join_without, "both", maker, node)
    storm.play(131, story, users=3)
    maker.wipe()
    time.sleep(1)  # So that this crash excuses nothing.
    join(storm.home(), "all", random.sample(finished, len(finished)))


def gpus_in_a_storm(rig: Rig) -> None:
    rig.set_up(settings=f"slots = 8\nresources = {{ cpus = 8, gpus = {GPUS!r} }}")
    (locks := rig.folder / "gpus").mkdir()
    for gpu in GPUS:
        (locks / gpu).touch()
    for count in (1, 2):
        _offer(rig, f"gpus-{count}", LOCK_GPUS, str(locks), f"needs = {{ gpus = {count} }}")
    rig.must("allow", "u0", rig.site.users["u0"], "--task=gpus-1", "--task=gpus-2")
    storm = Storm(rig, rig.person)

    def story(person: Person, tag: str) -> None:
        began, count = time.time(), random.choice([1, 2])
        sheet = rig.sheet(tag, 4, f"gpus-{count}")
        for job in person.lines("batch", sheet, f"--priority={random.choice(PRIORITIES)}", WAIT):
            rig.expect(132, "no job finds its GPU in use", job.get("exit_code") != 9, job)
            if storm.ends(132, job, "succeeded", began):
                rig.expect(
                    132, "a job gets the GPUs that it needs", job["stdout"].count("gpu ") == count, job
                )

    storm.play(132, story, users=3)


def priorities_in_a_storm(rig: Rig) -> None:
    """One job holds the instrument while the others are accepted."""
    rig.set_up()
    storm = Storm(rig, rig.person)

    def story(person: Person, name: str) -> None:
        began, ranks = time.time(), {f"{name}-{row}": random.randrange(3) for row in range(ROWS)}
        with rig.gate() as gate:
            submit = partial(person.submit, task="single")
            jobs = [submit(name, f"gate={gate.param}", "--priority=urgent")]
            for tag, rank in ranks.items():
                jobs.append(submit(tag, f"gate={gate.param}", f"--priority={PRIORITIES[rank]}"))
            opened = time.time()
        has_held, *_ = [storm.ends(133, person.wait(job["job"]), "succeeded", began) for job in jobs]
        starts = sorted(counter.read(record.lines(rig.log)), key=lambda start: start.at)
        starts = [start for start in starts if start.tag in ranks and start.nonce != counter.WRITTEN]
        if not has_held:  # The next job may have been chosen before the last was accepted.
            starts = [start for start in starts if start.at > opened][1:]
        order = [start.tag for start in starts]
        due = [tag for tag in sorted(ranks, key=ranks.__getitem__) if tag in order]
        rig.expect(
            133, "jobs start by priority, and then as they were accepted", order == due, (order, ranks)
        )

    storm.play(133, story, users=1)


def _offer(rig: Rig, task: str, script: str, argument: str, setting: str, on: str = "w0") -> None:
    """A task that reports its start, and then runs the script with that argument."""
    report = f'"{TASK}" {rig.counter.replace(":", "/")} "$0" 0 0 0 || exit; '
    command = ["bash", "-c", report + script.replace("\n", " "), "{tag}", argument]
    rig.configure(f'\n[tasks.{task}]\ncommand = {command!r}\nparams.tag.type = "string"\n{setting}\n', on=on)


SCENES = [steps_in_a_storm, gpus_in_a_storm, priorities_in_a_storm]
