"""Two keyless plates of one template, with inputs over 1 MiB. The first is run again with `--again`, the second is collected, and the
first is moved to another file system (a copy that keeps times, and a removal). CONTROL=1 renames it instead."""

from plates import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_it_gets_its_latest_jobs_or_asks():
    with Rig() as rig:
        lab(rig)
        p1, p2 = (plate(rig, name, "abcd", 1_200_000) for name in ("p1", "p2"))
        first = jobs(rig.cli("batch", p1, "--json"))
        rig.cli("batch", p2)
        latest = jobs(rig.cli("batch", p1, "--again", "--json"))
        rig.cli("batch", p2)
        subprocess.run(
            "mv p1 nas" if CONTROL else "cp -a p1 nas && rm -r p1", shell=True, cwd=rig.dir, check=True
        )
        done = rig.cli("batch", "nas/plate.csv", "--json", ok=False)
        if done.returncode == 0:
            need(jobs(done) != first, f"exit 0 with the jobs from before --again: {done.stderr.strip()!r}")
            need(jobs(done) == latest, "it ran a third time")


main(globals())
