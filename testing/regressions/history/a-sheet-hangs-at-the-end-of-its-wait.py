"""`batch --out --wait` must end soon after its time, also when a second machine collects the sheet."""

from steps import *

ROWS = 900


def case_a_sheet_that_is_being_collected_ends_at_its_wait():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.sheet(
            ["worker,task,key,tag,bytes"]
            + [f"w,spend,K{n},t{n},{[900, 900, 110000][n % 3]}" for n in range(ROWS)]
        )
        rig.cli("batch", "sheet.csv", "--wait", "100s")
        printed = lambda home: (rig.dir / f"{home}.out").read_text().count("\n")
        # A thin line, so that saving takes some seconds and the wait can end in the middle of it.
        line = Line(rig, bytes_per_s=4_000_000)

        def collect(home, seconds):
            second_machine(rig, home)
            rig.add_user(home, line.urls)
            return rig.spawn(
                home,
                "batch",
                "sheet.csv",
                "--out",
                f"{home}-out",
                "--wait",
                f"{int(seconds * 1000)}ms",
                user=home,
            ), time.monotonic()

        command, began = collect("trial", 100)
        until(lambda: printed("trial"), "the first row", 100)
        first = time.monotonic() - began
        need(command.wait() == 0, "an uncut run failed")
        last = time.monotonic() - began
        for attempt, share in enumerate([0.3, 0.15, 0.5, 0.4]):
            home, seconds = (
                f"laptop{attempt}",
                100 if os.environ.get("CONTROL") else first + share * (last - first),
            )
            command, began = collect(home, seconds)
            rows, moved = 0, time.monotonic() + min(seconds, last)
            while command.poll() is None:
                time.sleep(0.2)
                if printed(home) != rows:
                    rows, moved = printed(home), max(moved, time.monotonic())
                need(
                    time.monotonic() < moved + 30,
                    f"{time.monotonic() - began:.0f} s into `batch --wait {seconds:.1f}s` it still runs, and has stood at row {rows} of {ROWS} for 30 s",
                )


main(globals())
