"""A run with `--again` is cut short. Its folder is renamed, and it is resumed. CONTROL=1: it is not renamed."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_the_unsent_rows_run():
    with Rig() as rig:
        lab(rig)
        sheet = plate(rig, "p1", "abcdefgh", padding=8 << 20)
        first = jobs(rig.cli("batch", sheet))
        rig.processes["w"].send_signal(signal.SIGSTOP)
        need(
            rig.cli("batch", sheet, "--again", "--wait", "8s", ok=False).returncode == 14,
            "it was not cut short",
        )
        rig.processes["w"].send_signal(signal.SIGCONT)
        if not CONTROL:
            (rig.dir / "p1").rename(rig.dir / "p1-redo")
        done = rig.cli("batch", sheet if CONTROL else "p1-redo/plate.csv")
        old = set(first) & set(jobs(done))
        need(
            not old,
            f"{len(old)} of 8 rows got the jobs from before --again, and it said {done.stderr.strip()!r}",
        )


main(globals())
