"""FC1 and FC2 are pending, and the home's other machine has run FC1 on `spare`. `resume` must hold FC1 back and
send FC2. With CONTROL=1 the other machine ran nothing."""

from steps import *
from synchronised import CONTROL, rsync


def case_resume_sends_the_others():
    with Rig() as rig:
        owner = rig.add_user(urls=Line(rig, rtt_s=0.2).urls)
        rig.add_worker("w", owner), rig.add_worker("spare", owner)
        rsync(rig.dir / "alice", rig.dir / "laptop"), rig.kill("relay0")
        for key in ("FC1", "FC2"):
            rig.job("submit", "w", "reagent", f"tag={key}", "--key", key, "--wait", "1s")
        rig.start_relay(0)
        if not CONTROL:
            rig.cli("run", "spare", "reagent", "tag=FC1", "--key", "FC1", user="laptop")
        rsync(rig.dir / "laptop", rig.dir / "alice")
        for _ in range(3):
            said = rig.cli("resume", "--wait", "30s", ok=False).stderr
        rig.cli("run", "w", "reagent", "tag=last", "--key", "last")
        need(rig.starts()["FC2"] == 1, f"FC2 was not sent: {said[:100]}")


main(globals())
