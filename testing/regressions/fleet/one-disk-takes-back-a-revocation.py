"""Cy joins and Ada is revoked while `seq` is off. One disk is then lost, restored or cloned, and the mirrors stay honest."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def both_outlast(fault):
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig), invite(rig, "ada")
        invitation = rig.cli("fleet", "invite", "cy").stdout.strip()
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", user="ada")
        rig.cli("fleet", "status", "--wait", "60s")
        rig.kill("seq"), rig.kill("hub")
        for folder in ("hub", "alice"):
            subprocess.run(["cp", "-a", rig.dir / folder, rig.dir / f"old-{folder}"], check=True)
        rig.start_worker("hub")
        rig.cli("fleet", "coordinator", "--wait", "60s")
        rig.cli("fleet", "revoke", "ada")
        rig.cli("join", invitation, user="cy")
        TRIGGER and fault(rig)
        rig.start_worker("seq")
        rig.cli("run", "seq", "spend", "tag=cy", "--wait", "90s", user="cy")
        rig.cli("join", invitation, user="eve", ok=False)
        for user in ("ada", "eve"):
            rig.cli("run", "seq", "spend", f"tag={user}", "--wait", "20s", user=user, ok=False)
            need(not rig.starts()[user], f"{user} started a job")


def restore(rig, folder):
    shutil.rmtree(rig.dir / folder), (rig.dir / f"old-{folder}").rename(rig.dir / folder)


def case_the_coordinators_is_restored():
    both_outlast(lambda rig: (rig.kill("hub"), restore(rig, "hub"), rig.start_worker("hub")))


def case_the_coordinators_is_cloned():
    both_outlast(lambda rig: start_under(rig, "copy", rig.dir / "old-hub", *OTHER_MACHINE))


def case_the_coordinators_is_lost():
    def rebuild(rig):
        rig.kill("hub"), shutil.rmtree(rig.dir / "hub")
        rig.cli("worker", "recover", "--dir", rig.dir / "hub", "hub")
        rig.start_worker("hub")

    both_outlast(rebuild)


def case_the_administrators_is_restored_and_she_recovers():
    def recover(rig):
        restore(rig, "alice")
        rig.cli("fleet", "coordinator", "hub", "--recover")

    both_outlast(recover)


main(globals())
