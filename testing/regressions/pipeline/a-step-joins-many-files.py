"""A parameter with `many = true` takes up to 10,000 files, in order, on a worker or a pool."""

from pools import *

TASKS = """
[tasks.join]
command = ["cat", "{parts}"]
params.parts = { type = "file", many = true }
[tasks.well]
command = ["sh", "-c", "echo $0 > $0.txt; head -c $1 /dev/zero > ballast", "{name}", "{bytes}"]
params = { name.type = "string", bytes = { type = "int", default = 0 } }
"""


def join_a_plate(rig, maker, joiner, count, size=0):
    names = [f"S{row}" for row in range(count)]
    rows = [(maker, "well", name, {"name": name, "bytes": size}) for name in names]
    random.Random(1).shuffle(names)
    rows.append((joiner, "join", "all", {"parts": [f"sealrun://{maker}/{it}/{it}.txt" for it in names]}))
    lines = [json.dumps(dict(zip(("worker", "task", "key", "params"), row, strict=True))) for row in rows]
    began = time.monotonic()
    rig.cli("batch", rig.sheet(lines, "plate.jsonl"), "--leave", "--wait", "200s")
    sent = time.monotonic()
    job = rig.job("wait", f"{joiner}/all", "--wait", "280s")
    need((job.get("stdout") or "").split() == names, f"{job['state']}: {job['waiting'] or job['note']}")
    joined = time.monotonic()
    again = rig.job("run", joiner, "join", *(f"parts={url}" for url in rows[-1][3]["parts"]), "--key", "all")
    need(again.get("job") == job["job"], f"a repeat is {again.get('state') or again}")
    return f"sent in {sent - began:.1f} s, joined in {joined - sent:.1f}, repeated in {time.monotonic() - joined:.1f}"


def case_ten_thousand_from_another_worker():
    with Rig(relays=3) as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner, tasks=TASKS), rig.add_worker("big", owner, tasks=TASKS)
        said = join_a_plate(rig, "w", "big", 10_000)
        refused = rig.job("run", "big", "join", *["parts=sealrun://w/S1/S1.txt"] * 10_001)
        need("at most 10,000" in str(refused), f"one more gave {refused}")
        return said


def case_large_results_on_a_pool():
    with Rig(relays=3) as rig:
        make_pool(rig, [2, 2], TASKS)
        return join_a_plate(rig, "cpu", "cpu", 384, 100_000)


def case_a_waiting_step_names_what_is_late():
    with Rig(relays=3) as rig:
        make_pool(rig, [2], TASKS)
        rig.cli("run", "ws0", "spend", "tag=A", "--key", "A")
        rig.cli("worker", "pause", "--dir", rig.dir / "ws0")
        late = rig.job("submit", "ws0", "spend", "tag=B", "--key", "B")["job"]
        (rig.dir / "own").write_text("own\n")
        parts = ["parts=sealrun://ws0/A/stdout", "parts=own", "parts=sealrun://ws0/B/stdout"]
        for worker in ("cpu", "ws0"):
            rig.cli("submit", worker, "join", *parts, *parts[:2], "--key", f"all-{worker}")
            said = f"waiting for job {late[:12]} to end: its input parts.0002 is late, and 2 of 3 are ready"
            until(lambda it=worker, said=said: rig.job("status", f"{it}/all-{it}")["waiting"] == said, said)
        rig.cli("worker", "resume", "--dir", rig.dir / "ws0")
        for worker in ("cpu", "ws0"):
            job = rig.job("wait", f"{worker}/all-{worker}", "--wait", "60s")
            need(job["stdout"] == "done A\nown\ndone B\ndone A\nown\n", f"{job}")


main(globals())
