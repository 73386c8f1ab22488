"""The coordinator's folder is backed up just before FC1 runs on another worker, and is put back after a reboot. Its mirror hides
all that came since, and that worker is off. With CONTROL=1 the mirror hides nothing."""

from sites import *


def reboot_the_host(rig):
    hub = rig.cli("worker", "address", "--dir", "hub").stdout.strip()
    memos = list(Path(rig.env("alice")["SEALRUN_RUNTIME_DIR"]).glob(f"*/{hub}*"))
    need(memos, "set-up: the host has no memo")
    for memo in memos:
        memo.unlink()


def restore(*command, part="."):
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        two_instruments(rig)
        with hidden_afterwards(rig, volume, not os.environ.get("CONTROL")):
            copy_live("cp", "-aT", rig.dir / "hub", rig.dir / "backup")
            origin = lambda: [it.read_bytes() for it in rig.dir.glob("hub/**/origin")]
            before = origin()
            rig.cli("run", "seq", *FC1, user="ada")
            until(lambda: not before or origin() != before, "the renewal")
            rig.kill("seq"), rig.kill("seq2"), rig.kill("hub")
        subprocess.run([*command, f"backup/{part}/.", f"hub/{part}"], cwd=rig.dir, check=True)
        reboot_the_host(rig)
        rig.start_worker("hub"), rig.start_worker("seq2")

        def says_whom_it_lacks():
            end_pauses(rig, "hub"), end_pauses(rig, "seq2")
            job = rig.job("run", "seq2", *FC1[:-1], "3s", user="bob")
            return started_once(rig) or "spent keys of seq." in (job.get("waiting") or "")

        until(says_whom_it_lacks, "a wait for the worker that is off", 90)
        stays_spent(rig)

        # An ordinary reboot waits for nobody, also after that one.
        rig.kill("seq"), rig.kill("hub"), reboot_the_host(rig), rig.start_worker("hub")
        rig.cli("run", "seq2", "reagent", "tag=last", "--key", "last", "--wait", "90s", user="bob")


def case_by_rsync():
    restore("rsync", "-ac", "--delete")


def case_by_cp_into_the_same_files():
    restore("cp", "-r", "--no-preserve=timestamps")


def case_only_its_journal():
    restore("rsync", "-ac", "--delete", part="journal")


main(globals())
