"""`batch --cancel` must stop the rows that another terminal has yet to send, also if they are retries.

CONTROL=1 has that terminal send the rows for the first time.
"""

from retries import *

TAGS = [f"S{row}" for row in range(8)]


def write_inputs(rig):
    for tag in TAGS:
        (rig.dir / f"{tag}.fastq").write_bytes(os.urandom(3 << 20))


def case_cancel_in_a_second_terminal():
    with Rig() as rig:
        line = Line(rig)
        lab(rig, urls=line.urls), write_inputs(rig)
        sheet = rig.sheet([HEADER, *(f"w,take,{tag},{tag},{tag}.fastq" for tag in TAGS)])
        if not CONTROL:
            mark(rig, "broken", *TAGS)
            set_up(batch(rig, sheet), *["failed"] * len(TAGS))
            unmark(rig, "broken", *TAGS), write_inputs(rig)
        line.bytes_per_s, before = 2 << 20, rig.starts()
        sender = rig.spawn("sender", "batch", sheet, *(() if CONTROL else ["--retry-failed"]))
        until(lambda: rig.starts() != before, "the first row to start", 60)
        done = rig.cli("batch", sheet, "--cancel", "--wait", "60s", ok=False)
        at_cancel, line.bytes_per_s = rig.starts(), 0
        expect_set_up(
            done.returncode != 14 and len(at_cancel - before) < len(TAGS), "the cancel came too late"
        )
        sender.wait(60)
        late, said = sorted(rig.starts() - at_cancel), done.stderr.strip()
        need(not late, f"--cancel exited {done.returncode} with {said!r}, and then {late} started")


main(globals())
