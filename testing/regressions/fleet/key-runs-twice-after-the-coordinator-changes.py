"""FC1 has run on `seq`, which is off. The coordinator then moves, loses its disk, goes back to a backup, or is recovered elsewhere."""

from sites import *


@contextlib.contextmanager
def spent():
    with Rig(relays=3) as rig:
        two_instruments(rig)
        subprocess.run(["cp", "-a", rig.dir / "hub", rig.dir / "backup"], stderr=subprocess.DEVNULL)
        rig.cli("run", "seq", *FC1, user="ada")
        rig.kill("seq")
        yield rig
        is_turned_away(rig)


def case_a_move():
    with spent() as rig:
        rig.cli("fleet", "coordinator", "seq2", "--wait", "30s")
        rig.kill("hub")


def case_a_lost_disk():
    with spent() as rig:
        rig.kill("hub"), shutil.rmtree(rig.dir / "hub")
        rig.cli("worker", "recover", "--dir", rig.dir / "hub", "hub")
        rig.start_worker("hub")
        until(lambda: rig.job("fleet", "coordinator")["awaited"] == ["seq"], "a wait for seq alone", 90)
        rig.cli("fleet", "coordinator", "--without", "seq")


def case_a_backup():
    with spent() as rig:
        rig.kill("hub"), shutil.rmtree(rig.dir / "hub")
        (rig.dir / "backup").rename(rig.dir / "hub")
        rig.start_worker("hub")
        until(lambda: rig.job("fleet", "coordinator")["awaited"] == ["seq"], "a wait for seq alone", 90)
        rig.cli("fleet", "coordinator", "--without", "seq")


def case_a_recovery_waits_for_the_worker_that_is_off():
    with spent() as rig:
        rig.kill("hub")
        rig.cli("fleet", "coordinator", "seq2", "--recover", "--without", "hub")
        until(lambda: rig.job("fleet", "coordinator")["awaited"] == ["seq"], "a wait for seq alone")
        job = rig.job("run", "seq2", *FC1[:-1], "10s", user="bob")
        need("coordinator seq2" in str(job["waiting"]), f"the job is {job['state']}: {job['waiting']}")
        rig.start_worker("seq")


main(globals())
