"""A fleet whose coordinator `hub` hosts the pool `cpu`."""

from steps import *

DIGEST = shell_task("digest", 'md5sum < "$1"', "reads")


def make_pool(rig, slots, tasks=DIGEST):
    """Returns the members' names. Each has one of `slots`."""
    rig.add_user(), found_with_a_hub(rig)
    names = [f"ws{number}" for number in range(len(slots))]
    for name, count in zip(names, slots, strict=True):
        enrol(rig, name, name)
        config = rig.dir / name / "worker.toml"
        config.write_text(f"slots = {count}\n{config.read_text()}{rig.counted_tasks(count)}{tasks}")
        rig.start_worker(name)
    for name in names:
        until(lambda name=name: rig.cli("tasks", name, ok=False).returncode == 0, f"{name} to join", 60)
    rig.cli("fleet", "pool", "cpu", *names, "--wait", "60s")
    await_members(rig, *names)
    return names


def await_members(rig, *names):
    def answering():
        return {it["name"] for it in rig.job("fleet", "status", "cpu").get("members", []) if it["slots"]}

    until(lambda: answering() == set(names), f"the pool to count on {names}", 60)


def queue_on_a_member(rig):
    """Returns the ID of `cpu/A`, which waits on ws0 until `rig.let_end("direct")`."""
    make_pool(rig, [1])
    rig.cli("submit", "ws0", "spend", "tag=direct", "seconds=held", "--key", "direct")
    until(rig.starts, "the member's own job", 60)
    job = rig.job("submit", "cpu", "spend", "tag=A", "--key", "A")["job"]
    until(lambda: rig.job("worker", "status", "--dir", "ws0")["queued"], "the member to queue it", 60)
    return job


def sweep(rig, seconds):
    rows = [f"cpu,spend,K{row},K{row},{length}" for row, length in enumerate(seconds)]
    return rig.sheet(["worker,task,key,tag,seconds", *rows])


def finish(rig, sheet, count):
    """Every row succeeds, and has started once."""
    jobs = [
        json.loads(line) for line in rig.cli("batch", sheet, "--wait", "120s", ok=False).stdout.splitlines()
    ]
    need([job.get("state") for job in jobs] == ["succeeded"] * count, f"the sheet gave {jobs}")
    need(sorted(rig.starts().values()) == [1] * count, f"starts: {dict(rig.starts())}")
    return jobs


# Each member has its own tool, beside its run folder.
TOOL = """[tasks.tool]
command = ["sh", "-c", 'exec "$(echo "$SEALRUN_OUT" | sed "s/[.]jobs.*/.tool/")" "$1"', "sh", "{tag}"]
params.tag = { type = "string" }
"""


def give_tool(rig, member, script):
    (tool := rig.dir / f"{member}.tool").write_text(f'#!/bin/sh\necho "$1" >> {rig.counter}\n{script}\n')
    tool.chmod(0o755)


def plate(rig, count):
    """Every other row has a key."""
    rows = (f"cpu,tool,{f'S{row}' * (row % 2)},S{row}" for row in range(count))
    return rig.sheet(["worker,task,key,tag", *rows])


def batch(rig, sheet, *options, **more):
    done = rig.cli("batch", sheet, *options, "--wait", "120s", ok=False, **more)
    return sorted((json.loads(line) for line in done.stdout.splitlines()), key=lambda job: job["row"])


def in_state(jobs, state):
    return [job for job in jobs if job.get("state") == state]
