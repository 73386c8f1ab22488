"""The second worker's journal is on the lab's own mirror. The relay's only node is restored from a plain copy of its folder, which it notices,
while a claim's worker is off. CONTROL=1 leaves the restore out. `on_the_relay` shows that a worker without an own mirror does pause."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def go(has_own, restarts=False):
    with Rig() as rig:
        two_instruments(rig)
        if has_own:
            rig.spawn("own", "mirror", "--dir", rig.dir / "own", *rig.relay_flags(None))
            until(lambda: (rig.dir / "own.out").read_text().strip(), "the mirror's address")
            own = (rig.dir / "own.out").read_text().split()[0]
            rig.cli("worker", "mirrors", "--dir", rig.dir / "seq2", "--use", own)
            rows = lambda: rig.job("worker", "status", "--dir", rig.dir / "seq2")["journal"]["mirrors"]
            until(lambda: [row["address"] for row in rows()] == [own], "the move", 60)
        rig.kill("relay0")
        subprocess.run(["cp", "-a", rig.dir / "relay0", rig.dir / "backup"], check=True)
        rig.start_relay(0)
        rig.cli("run", "seq", *FC1, user="ada")
        rig.kill("seq"), rig.kill("relay0")
        if not CONTROL:
            shutil.rmtree(rig.dir / "relay0")
            subprocess.run(["cp", "-a", rig.dir / "backup", rig.dir / "relay0"], check=True)
        if restarts:
            rig.kill("seq2")
        rig.start_relay(0)
        if restarts:
            rig.start_worker("seq2")
        run_new_work(rig, "seq2", 40, user="bob")
        job = rig.job("run", "seq2", *FC1[:-1], "15s", user="bob")
        said = [it for it in (rig.dir / "relay0.err").read_text().splitlines() if "WARN" in it][-1:]
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times; the node said {said}")
        stays_spent(rig)
        return job["state"]


def case_own_mirror():
    return go(True)


def case_own_mirror_and_a_restart():
    return go(True, True)


def case_on_the_relay():
    return go(False)


main(globals())
