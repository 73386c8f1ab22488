"""`cp` of a home is cut short inside a segment, and the home is synchronised before any command has run on the
laptop. With CONTROL=1 the copy is whole."""

from steps import *
from synchronised import CONTROL, rsync


def case_the_first_machine_keeps_its_jobs():
    with Rig() as rig:
        home, laptop = rig.dir / "alice", rig.dir / "laptop"
        rig.add_worker("w", rig.add_user(), tasks=QC)
        rsync(home, laptop)
        for number in range(14):
            rig.cli("run", "w", "qc", "--key", f"K{number}")
        [segment] = home.glob("outbox/00000002-*")
        until(lambda: time.time() > segment.stat().st_ctime + 1.1, "the next second")
        limit = [] if CONTROL else ["prlimit", "--fsize=65536", "--core=0"]
        subprocess.run([*limit, "cp", "-au", segment, laptop / "outbox"])
        rsync(home, laptop), rsync(laptop, home)
        rig.cli("repair")
        jobs = json.loads(rig.cli("jobs", "--json").stdout)
        need(len(jobs) == 14, f"the first machine has {len(jobs)} of its 14 jobs")


main(globals())
