"""A task writes `counts`, and then an empty `DONE`. A month later its user changes the input, deletes `counts`,
and saves a new job's result in the same folder. With CONTROL=1 she deletes `DONE` too."""

from rig import *

SCRIPT = 'wc -c < "$1" > "$SEALRUN_OUT/counts"; sleep 0.1; touch "$SEALRUN_OUT/DONE"'


def case_the_result_is_newer_than_its_input():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("count", SCRIPT, "reads"))
        reads, out = rig.dir / "reads", rig.dir / "out"
        reads.write_text("ACGT")
        rig.cli("run", "w", "count", "reads=reads", "--out", out)
        for file in out.iterdir():
            os.utime(file, (time.time() - 30 * 86400,) * 2)
            if file.name == "counts" or os.environ.get("CONTROL"):
                file.unlink()
        reads.write_text("ACGTACGT")
        rig.cli("run", "w", "count", "reads=reads", "--out", out)
        days = (reads.stat().st_mtime - (out / "counts").stat().st_mtime) / 86400
        need(days <= 0, f"the new result is {days:.0f} days older than its input")


main(globals())
