"""The coordinator's host is rebuilt from a mirror that hides its last entries, while the worker that ran FC1 is off.
With CONTROL=1 the mirror hides nothing."""

from sites import *


def case_it_asks_every_worker_first():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        two_instruments(rig)
        hub = rig.cli("worker", "address", "--dir", "hub").stdout.strip()
        with hidden_afterwards(rig, volume, not os.environ.get("CONTROL")):
            rig.cli("run", "seq", *FC1, user="ada")
            rig.kill("seq"), rig.kill("seq2"), rig.kill("hub")
        shutil.rmtree(rig.dir / "hub")
        # A new machine does not remember how far the old one had got.
        memos = list(Path(rig.env("alice")["SEALRUN_RUNTIME_DIR"]).glob(f"*/{hub}*"))
        need(memos, "set-up: the host has no memo")
        for memo in memos:
            memo.unlink()
        rig.cli("worker", "recover", "--dir", rig.dir / "hub", "hub")
        rig.start_worker("hub"), rig.start_worker("seq2")

        def says_whom_it_lacks():
            end_pauses(rig, "hub"), end_pauses(rig, "seq2")
            job = rig.job("run", "seq2", *FC1[:-1], "3s", user="bob")
            return started_once(rig) or "spent keys of seq." in (job.get("waiting") or "")

        until(says_whom_it_lacks, "a wait for the worker that is off", 90)
        stays_spent(rig)


main(globals())
