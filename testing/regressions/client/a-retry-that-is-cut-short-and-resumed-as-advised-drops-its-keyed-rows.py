"""After `--retry-failed` was cut short, the command that it advises must finish the retry.

CONTROL=1 leaves the worker on, so that nothing is cut short.
"""

from retries import *


def retry_and_resume(rig, rows):
    sheet = rig.sheet([HEADER, *rows])
    set_up(batch(rig, sheet), *["failed"] * len(rows))
    unmark(rig, "broken", "A")
    if not CONTROL:
        stop(rig)
    done = rig.cli("batch", sheet, "--retry-failed", "--wait", "60s" if CONTROL else "5s", ok=False)
    need(f"{len(rows)} rows get new jobs" in done.stderr, f"set-up: {done.stderr}")
    if not CONTROL:
        start(rig)
    advises_option = done.returncode and "without --retry-failed resumes" not in done.stderr
    said = states(batch(rig, sheet, *["--retry-failed"] * bool(advises_option)))
    need(said == ["succeeded"] * len(rows), f"the advised command gave {said}")


def case_step():
    with Rig() as rig:
        lab(rig), mark(rig, "broken", "A")
        retry_and_resume(rig, ["w,make,A,A,", "w,take,S,step,sealrun://w/A/x"])


def case_large_inputs():
    with Rig() as rig:
        lab(rig), mark(rig, "broken", "A")
        for row in range(3):
            (rig.dir / f"{row}.bin").write_bytes(os.urandom(3 << 20))
        retry_and_resume(rig, [f"w,take,K{row},A,{row}.bin" for row in range(3)])


main(globals())
