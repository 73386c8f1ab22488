"""A plate is refused, as its worker is away, and is then run with `--again`. So is another of its template, and the first is moved.
CONTROL=1: its first run is not refused. Which job is found depends on random hashes, so this tries six times."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_moved_plate_resumes():
    for _ in range(6):
        with Rig() as rig:
            lab(rig)
            if not CONTROL:
                rig.processes["w"].send_signal(signal.SIGSTOP)
                rig.cli("batch", plate(rig, "p1", "abc"), "--ttl", "1s", "--wait", "5s", ok=False)
                time.sleep(2)
                rig.processes["w"].send_signal(signal.SIGCONT)
                need("refused" in rig.cli("resume", ok=False).stdout, "it was not refused")
            else:
                rig.cli("batch", plate(rig, "p1", "abc"))
            rig.cli("batch", "p1/plate.csv", "--again")
            rig.cli("batch", plate(rig, "p2", "abc"), "--again")
            (rig.dir / "p1").rename(rig.dir / "archived")
            before = rig.starts()
            done = rig.cli("batch", "archived/plate.csv", ok=False)
            need(
                rig.starts() == before, f"it ran {list(rig.starts() - before)} again: {done.stderr.strip()!r}"
            )


main(globals())
