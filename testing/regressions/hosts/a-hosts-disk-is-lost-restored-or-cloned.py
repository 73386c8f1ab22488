"""No key runs again, although the machine that gave it out comes back without it."""

from standbys import *


def back_up_and_go_on_without_c(rig):
    """Only `hub` and `b` then know of the key FC-hidden."""
    three_hosts(rig), works(rig, "before")
    rig.kill("hub")
    subprocess.run(["cp", "-a", "hub", "backup"], cwd=rig.dir, check=True)
    rig.start_worker("hub"), await_ready(rig)
    rig.kill("c"), works(rig, "hidden")
    invite(rig, "bob")
    rig.kill("hub"), rig.kill("b")


def waits_for_b(rig):
    rig.start_worker("c")
    rig.cli(
        "run", "ws1", "reagent", "tag=FC-hidden", "--key", "FC-hidden", "--wait", "20s", user="bob", ok=False
    )
    need(rig.starts()["FC-hidden"] == 1, "the key ran again")
    rig.start_worker("b")
    works(rig, "after"), nothing_is_forgotten(rig)


def case_restored():
    with Rig(relays=3) as rig:
        back_up_and_go_on_without_c(rig)
        shutil.rmtree(rig.dir / "hub"), (rig.dir / "backup").rename(rig.dir / "hub")
        start_after_a_reboot(rig, "hub"), waits_for_b(rig)


def case_cloned():
    with Rig(relays=3) as rig:
        back_up_and_go_on_without_c(rig)
        rig.start_worker("hub"), start_after_a_reboot(rig, "backup"), waits_for_b(rig)


def case_lost_and_rebuilt():
    with Rig(relays=3) as rig:
        three_hosts(rig), works(rig, "before")
        rig.kill("hub"), shutil.rmtree(rig.dir / "hub")
        works(rig, "without-hub")
        rig.cli("worker", "recover", "--dir", rig.dir / "hub", "hub")
        rig.start_worker("hub"), await_ready(rig)
        rig.kill("b")
        works(rig, "without-b"), nothing_is_forgotten(rig)


def case_a_reboot_while_another_is_gone_needs_a_persons_word():
    with Rig() as rig:
        three_hosts(rig), works(rig, "before")
        rig.kill("hub"), rig.kill("b"), start_after_a_reboot(rig, "b")
        rig.cli("run", "ws0", "reagent", "tag=FC-after", "--key", "FC-after", "--wait", "15s", ok=False)
        need("FC-after" not in rig.starts(), "a mirror that may have been restored counted")
        need("mirror vouch" in rig.cli("fleet", "coordinator").stderr, "no advice was given")
        rig.cli("mirror", "vouch", "--dir", rig.dir / "b/pools/mirror")
        works(rig, "after"), nothing_is_forgotten(rig)


main(globals())
