"""The manual's `daemons = ["R"]` does not excuse the main script's background writer, if that fails.
CONTROL=1 leaves the `daemons` line out."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(writer):
    with Rig() as rig:
        lab = rig.lab
        (lab / "export").write_text(writer)
        # Its input ends when R does.
        (lab / "fit.R").write_text(f'to <- pipe("exec sh {lab}/export", "w")\nSys.sleep(3)\n')
        task = f'[tasks.fit]\ncommand = ["sh", "-c", "Rscript {lab}/fit.R && echo fitted"]\noutputs = ["rows.txt"]\n'
        rig.add_worker("w", rig.add_user(), tasks=task + ("" if CONTROL else 'daemons = ["R"]\n'))
        job = rig.job("run", "w", "fit", "--out", "got")
        rows = len((rig.dir / "got/rows.txt").read_text().split())
        need(
            job["state"] != "succeeded", f"it succeeded with {rows} of 10 rows, and the note {job['note']!r}"
        )


def case_a_writer_that_appends_row_by_row_is_killed():
    attempt(
        "for row in $(seq 10); do echo $row >> rows.txt; sleep 0.2\n"
        "if [ $row = 4 ]; then cat; sleep 1; kill -9 $$; fi; done\n"
    )


main(globals())
