"""A sheet comes through a pipe. Its run with `--again` is cut short, and resumed as advised. CONTROL=1: it is a file."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_the_unsent_rows_run():
    def batch(*flags):
        command = [BINARY, "batch", "plate.csv" if CONTROL else "-", *flags]
        text = (rig.dir / "plate.csv").read_text()
        return subprocess.run(
            command, input=text, env=rig.env("alice"), cwd=rig.dir, capture_output=True, text=True
        )

    with Rig() as rig:
        lab(rig)
        plate(rig, ".", "abcdefgh", padding=3 << 20)
        first = jobs(batch())
        rig.kill("w")
        need(batch("--again", "--wait", "3s").returncode == 14, "it was not cut short")
        start(rig)
        done = batch()
        old = set(first) & set(jobs(done))
        need(
            not old,
            f"{len(old)} of 8 rows got the jobs from before --again, exit {done.returncode}: {done.stderr.strip()!r}",
        )


main(globals())
