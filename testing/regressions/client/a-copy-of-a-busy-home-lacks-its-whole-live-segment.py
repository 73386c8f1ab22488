"""A synchronisation brings the jobs that were made before it began, even if another is made meanwhile.

CONTROL=1 makes none meanwhile.
"""

from synchronised import *


def case_one_request_during_rsync():
    with Rig() as rig:
        owner, home, laptop = rig.add_user(), rig.dir / "alice", rig.dir / "laptop"
        rig.add_worker("w", owner), rig.add_worker("spare", owner)
        rsync(home, laptop)
        work = ["reagent", "tag=FC1", "--key", "FC1"]
        rig.cli("run", "w", *work)
        # It stands for whatever takes time between rsync's listing and its turn at the outbox.
        (home / "notes").write_bytes(os.urandom(4_000_000))
        command = ["rsync", "-au", "--bwlimit=1000", f"{home}/", laptop]
        copy = subprocess.Popen(command, start_new_session=True, stderr=subprocess.DEVNULL)
        until(lambda: list(laptop.glob("*notes*")), "the copy")
        os.killpg(copy.pid, signal.SIGSTOP)
        if not CONTROL:
            rig.cli("submit", "w", "spend", "tag=other")
        os.killpg(copy.pid, signal.SIGCONT)
        code = copy.wait()

        rig.cli("run", "spare", *work, user="laptop", ok=False)
        need(rig.starts()["FC1"] == 1, f"rsync exited {code}, and FC1 started {rig.starts()['FC1']} times")


main(globals())
