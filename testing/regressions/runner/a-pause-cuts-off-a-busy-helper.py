"""Everything on the workstation stands still for 65 s, as under `docker pause` or a scheduler's suspend, while a compressor behind
`>(...)` is finishing the result. It was never idle by its own doing. In the second case, a helper adds a line every 3 s, and needs
a third of its task's `linger`.

Right: `succeeded`, with the whole result, since time for which the shim itself stood still should not count. The control pauses for 5 s."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"

# It works in bursts, with no break longer than 50 ms.
PACKER = """import gzip, os, sys, time
sys.stdin.read()
open(sys.argv[1], "w").close()
with gzip.open("reads.gz", "wb", 1) as out:
    for _ in range(200):
        out.write(os.urandom(100_000))
        time.sleep(0.05)
"""


def family(pid):
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [pid] + [it for path in lists for child in path.read_text().split() for it in family(int(child))]


def pause(rig):
    pids = family(rig.processes["w"].pid)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(5 if CONTROL else 65)
    for pid in reversed(pids):
        os.kill(pid, signal.SIGCONT)


def case_a_compressor_finishes():
    with Rig() as rig:
        (rig.lab / "packer.py").write_text(PACKER)
        script = f"echo reads > >(/usr/bin/python3 {rig.lab}/packer.py {rig.lab}/packing)"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true"))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "packing").exists, "the compressor")
        time.sleep(3)
        pause(rig)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "60s")
        whole = subprocess.run(["gzip", "-t", rig.dir / "got/reads.gz"], capture_output=True).returncode == 0
        need(
            job["state"] == "succeeded" and whole,
            f"{job['state']}, archive whole: {whole}; {job.get('note')}",
        )


def case_a_helper_within_its_linger_finishes():
    with Rig() as rig:
        script = f"(for n in 1 2 3 4 5 6; do echo $n >> log.txt; touch {rig.lab}/line$n; sleep 3; done) &"
        more = 'require_key = true\nlinger = "60s"\noutputs = ["log.txt"]'
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more=more))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "line2").exists, "the helper")
        time.sleep(1.6)
        pause(rig)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "60s")
        lines = (rig.dir / "got/log.txt").read_text().split()
        need(
            job["state"] == "succeeded" and len(lines) == 6,
            f"{job['state']} with {len(lines)} of 6 lines; {job.get('note')}",
        )


main(globals())
