"""FC1 has run on `seq`, which then goes back to a backup with its only mirror. A repeat there must not free the key."""

from mirrors import mirror, use
from sites import *


@contextlib.contextmanager
def before_the_backup():
    with Rig(relays=3) as rig:
        two_instruments(rig)
        rig.folders["w"] = rig.dir / "seq"
        use(rig, [mirror(rig, "own")])
        yield rig
        for name in ("seq", "own"):
            subprocess.run(["cp", "-a", rig.dir / name, rig.dir / f"{name}.old"], stderr=subprocess.DEVNULL)
        rig.cli("run", "seq", *FC1, user="ada")
        for name in ("seq", "own"):
            rig.kill(name), (rig.dir / name).rename(rig.dir / f"{name}.lost")
            (rig.dir / f"{name}.old").rename(rig.dir / name)
        mirror(rig, "own"), rig.start_worker("seq")
        wait_for_a_gap(rig)
        repeat = rig.job("run", "seq", *FC1)
        need(repeat.get("claimed_by") == "seq", f"the repeat is {repeat.get('state')}")
        # Its batch follows the one that settles FC1.
        rig.cli("submit", "seq", "reagent", "tag=later", "--key", "later")
        is_turned_away(rig)


def case_another_tasks_job_has_the_same_key():
    with before_the_backup() as rig:
        invite(rig, "carl")
        rig.cli("run", "seq", "spend", "tag=qc", "--key", "FC1", user="carl")


def case_its_owner_once_had_another_key_forgotten():
    with before_the_backup() as rig:
        rig.cli("worker", "forget-keys", "--dir", rig.dir / "seq", "admin", "warm-seq")


main(globals())
