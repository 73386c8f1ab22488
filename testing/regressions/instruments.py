"""Instruments that write in steps, each when a case tells them to."""

import hashlib
import textwrap

from steps import *

MB = 1_000_000
PRELUDE = """
import hashlib, json, mmap, os, pathlib, sys, time
lab, MB = pathlib.Path(sys.argv[0]).parent, 1_000_000

def write(name, size, mode="wb"):
    pathlib.Path(name).parent.mkdir(parents=True, exist_ok=True)
    with open(name, mode) as file:
        for start in range(0, size, 10 * MB):
            file.write(os.urandom(min(10 * MB, size - start)))

def pause(name):
    (lab / f"at-{name}").touch()
    while not (lab / f"go-{name}").exists():
        time.sleep(0.05)
"""
ENDING = """
files = [path for path in pathlib.Path().rglob("*") if path.is_file()]
(lab / "sums").write_text(json.dumps({str(it): hashlib.md5(it.read_bytes()).hexdigest() for it in files}))
"""


def instrument_task(rig, script, more=""):
    """The task `acquire`, which runs this Python and then notes what it has left."""
    (rig.lab / "instrument.py").write_text(PRELUDE + textwrap.dedent(script) + ENDING)
    command = f"exec /usr/bin/python3 {rig.lab}/instrument.py"
    return shell_task("acquire", command, more=f"require_key = true\n{more}")


def reaches(rig, step):
    until((rig.lab / f"at-{step}").exists, f"the instrument's step {step}", 120)


def go_on(rig, step):
    (rig.lab / f"go-{step}").touch()


def whole_blobs(folder):
    """The size of each, by its name."""
    sizes = {}
    for parent, _, names in os.walk(folder):
        for name in (name for name in names if len(name) == 32 and "." not in name):
            with contextlib.suppress(FileNotFoundError):
                sizes[name] = os.stat(f"{parent}/{name}").st_size
    return sizes


def wait_until_mirrored(rig, size):
    """Until a quorum has so many bytes of whole segments."""

    def mirrored():
        held = [whole_blobs(rig.dir / f"relay{node}") for node in range(len(rig.ports))]
        copies = collections.Counter(item for blobs in held for item in blobs.items())
        return sum(size for (_, size), count in copies.items() if count > len(rig.ports) // 2)

    until(lambda: mirrored() >= size, f"{size // MB} MB on the mirrors", 120)


def need_the_folder(rig, folder="got"):
    """The job ends, and gives exactly what its instrument left."""
    job = rig.job("wait", "w/K", "--out", folder, "--wait", "150s")
    need(job["state"] == "succeeded", f"the job is {job['state']}: {job.get('note')}, {job.get('waiting')}")
    root = rig.dir / folder
    files = [path for path in root.rglob("*") if path.is_file() and not path.match(".sealrun*/**")]
    got = {str(path.relative_to(root)): hashlib.md5(path.read_bytes()).hexdigest() for path in files}
    left = json.loads((rig.lab / "sums").read_text())
    need(got == left, f"these differ: {sorted({name for name, _ in got.items() ^ left.items()})[:9]}")
