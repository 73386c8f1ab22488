"""A copy of a home is cut short within one file of its outbox. CONTROL=1 lets the copy finish."""

from rig import *
from synchronised import CONTROL, rsync


@contextlib.contextmanager
def half_copied(*options):
    """Gives the laptop's file. In the end, the desktop must still know that its sheet has run."""
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rsync(rig.dir / "alice", rig.dir / "laptop", *options)
        sheet = rig.sheet(["worker,task,tag", "w,spend,a"])
        job = json.loads(rig.cli("batch", sheet).stdout)["job"]
        rsync(rig.dir / "alice", rig.dir / "laptop", *options)
        half = max(rig.dir.glob("laptop/outbox/0000000*"), key=lambda file: file.stat().st_size)
        CONTROL or os.truncate(half, 100)
        os.utime(half, (time.time() + 2,) * 2)
        yield rig, half
        rig.cli("repair")
        need(job in rig.cli("jobs", "--all", "--json").stdout, "the desktop has lost its job")


def case_a_synchroniser_passes_on_what_repair_did():
    with half_copied("--exclude", "copies") as (rig, half):
        # Only a writer's last two segments have copies.
        shutil.rmtree(rig.dir / "alice/outbox/copies")
        rig.cli("repair", user="laptop", ok=False)
        rsync(rig.dir / "laptop", rig.dir / "alice", "--ignore-existing")
        if not half.exists():
            (rig.dir / "alice/outbox" / half.name).unlink()


def case_the_half_has_a_fresh_time_and_replaces_the_whole():
    with half_copied() as (rig, _):
        rsync(rig.dir / "laptop", rig.dir / "alice")


def case_the_advice_gives_up_a_half_that_has_no_whole():
    with half_copied("--exclude", "copies") as (rig, half):
        if ".cut" in rig.cli("repair", user="laptop", ok=False).stderr:
            half.rename(f"{half}.cut")
        rig.cli("repair", user="laptop")
        rig.cli("add", "w", rig.addresses["w"], user="laptop")
        rig.cli("run", "w", "spend", "tag=b", user="laptop")


main(globals())
