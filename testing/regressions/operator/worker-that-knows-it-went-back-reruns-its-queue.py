"""A worker and its only node share a disk, which is restored from a backup with no reboot. The worker's memo shows that its journal
went back, and it pauses. But it keeps the backup's queue, and starts it again when the pause ends. CONTROL=1 restores only the worker."""

import re

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_an_accepted_job_starts_once():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), slots=1)
        at = ("--dir", rig.dir / "w")
        rig.cli("submit", "w", "spend", "tag=first", "seconds=held")
        until(lambda: rig.starts()["first"], "the first job")
        rig.cli("submit", "w", "spend", "tag=J", "--key", "J")
        names = ["w"] if CONTROL else ["w", "relay0"]
        for name in names:
            subprocess.run(
                ["cp", "-a", rig.dir / name, rig.dir / f"{name}.backup"], stderr=subprocess.DEVNULL
            )
        rig.let_end("first"), second_machine(rig)
        before = rig.job("wait", "w/J")
        stop(rig), rig.kill("relay0")
        for name in names:
            shutil.rmtree(rig.dir / name), (rig.dir / f"{name}.backup").rename(rig.dir / name)
        rig.start_relay(0), start(rig)
        after = rig.job("wait", "w/J", "--wait", "30s", user="laptop")
        knows = "may have lost spent keys" in rig.cli("worker", "status", *at).stdout
        same = before["outcome_digest"] == after["outcome_digest"]
        need(
            rig.starts()["J"] == 1,
            f"J started {rig.starts()['J']} times. The worker knows of its gap: {knows}. Same outcome: {same}",
        )
        for pause in set(re.findall(r"worker resume (\w+)", rig.cli("worker", "status", *at).stdout)):
            rig.cli("worker", "resume", *at, pause)
        rig.job("wait", "w/J", "--wait", "30s", user="laptop")
        need(rig.starts()["J"] == 1, f"J started {rig.starts()['J']} times once the pause had ended")


main(globals())
