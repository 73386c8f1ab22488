"""A reader that never stops reading is cut off once --wait has ended. CONTROL=1 leaves --wait out."""

from steps import *

WAIT = [] if os.environ.get("CONTROL") else ["--wait", "3s"]


def start_with_pipe(rig, *args):
    return subprocess.Popen(
        [BINARY, *args, *WAIT],
        env=rig.env("alice"),
        cwd=rig.dir,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
    )


def case_a_reader_that_takes_4_kb_a_second_gets_all():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("table", "seq 100000 135000"))
        run, got, slow_until = start_with_pipe(rig, "run", "w", "table"), b"", time.monotonic() + 25
        while piece := run.stdout.read(400):
            got += piece
            time.sleep(0.1 if time.monotonic() < slow_until else 0)
        said = run.stderr.read().decode()
        need(
            run.wait() == 0 and len(got) == 245007,
            f"{len(got)} of 245007 bytes, exit {run.returncode}: {said[-160:]!r}",
        )


def case_a_loop_over_a_sheets_rows_gets_all():
    """As `sealrun batch … --wait 3s | while read row; do (4 s of work); done`."""
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        sheet = rig.sheet(["worker,task,key,tag"] + [f"w,spend,K{n},t{n}" for n in range(120)])
        rig.cli("batch", sheet)
        run, rows = start_with_pipe(rig, "batch", sheet), 0
        while run.stdout.readline():
            rows += 1
            time.sleep(4 if rows < 8 else 0)
        said = run.stderr.read().decode()
        need(run.wait() == 0 and rows == 120, f"{rows} of 120 rows, exit {run.returncode}: {said[-160:]!r}")


main(globals())
