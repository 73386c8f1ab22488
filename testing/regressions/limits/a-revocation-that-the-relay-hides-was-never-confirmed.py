"""Ada is revoked while the coordinator is off. The relay's host then answers from a copy of its store from before. The command
had said that the revocation still waited, and it holds once it is repeated. CONTROL=1 hides nothing."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_the_administrator_is_told_and_can_repeat_it():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        fleet(rig), invite(rig, "ada")
        rig.cli("run", "seq", "spend", "tag=warm", user="ada")
        rig.kill("seq")
        with hidden_afterwards(rig, volume, TRIGGER):
            left = rig.cli("fleet", "revoke", "ada", ok=False)
        need(
            left.returncode == 14 and "withhold" in left.stderr,
            f"it exited {left.returncode}: {left.stderr!r}",
        )
        rig.start_worker("seq")
        if TRIGGER:
            rig.cli("fleet", "revoke", "ada", "--wait", "60s")
        job = rig.job("run", "seq", *FC1, user="ada")
        need("not_allowed" in str(job), f"Ada gets {job}")
        need(not rig.starts()["FC1"], "Ada started FC1 after she was revoked")
        rig.cli("run", "seq", "spend", "tag=next")


main(globals())
