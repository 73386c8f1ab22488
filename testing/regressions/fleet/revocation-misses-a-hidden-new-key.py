"""Alice takes access away by a roster that the relay has kept old, or while the coordinator is off. CONTROL=1 hides nothing."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def after_a_hidden(rig, change, *command):
    """The coordinator is silent while Alice's command reads the roster, and then orders her edit."""
    volume = node_on_a_volume(rig, 0)
    two_administrators(rig), invite(rig, "ada")
    rig.cli("fleet", "status", "--wait", "60s"), rig.kill("seq")
    with hidden_afterwards(rig, volume, TRIGGER):
        rig.cli("fleet", "coordinator", "--wait", "60s", user="bob")
        change()
        rig.kill("hub")
    alice = rig.spawn("alice", "fleet", *command, "--wait", "90s")
    until(
        lambda: (rig.dir / "alice.err").read_text(),
        "Alice's edit",
        60,
    )
    rig.start_worker("hub"), rig.start_worker("seq")
    if alice.wait():
        need("run the command again" in (rig.dir / "alice.err").read_text(), "Alice was not told what to do")
        rig.cli("fleet", *command, "--wait", "90s")


def is_dismissed(rig, name):
    rig.cli("fleet", "status", "--wait", "60s")
    people = {it.get("name"): it["state"] for it in rig.job("fleet", "people")["people"]}
    need(people[name] != "administrator", f"{name} is still an administrator")


def case_a_new_identity():
    with Rig() as rig:

        def replace():
            invitation = rig.cli("fleet", "invite", "ada", "--replace", user="bob").stdout.strip()
            rig.cli("join", invitation, user="new")

        after_a_hidden(rig, replace, "revoke", "ada")
        rig.cli("run", "seq", *FC1, user="new", ok=False)
        need(not rig.starts()["FC1"], "Ada started FC1 after every worker had confirmed her revocation")


def case_an_appointment():
    with Rig() as rig:
        after_a_hidden(rig, lambda: rig.cli("fleet", "admin", "ada", user="bob"), "admin", "ada", "--remove")
        is_dismissed(rig, "ada")


def case_an_administrators_next_key():
    with Rig() as rig:
        after_a_hidden(rig, lambda: rig.cli("rotate-key", user="bob"), "admin", "bob", "--remove")
        is_dismissed(rig, "bob")


def case_a_command_that_is_repeated_is_still_only_left():
    with Rig() as rig:
        two_administrators(rig), rig.kill("hub")
        for command in [("admin", "bob", "--remove"), ("remove", "seq")] * (1 + TRIGGER):
            said = rig.job("fleet", *command)
            need(
                (said["rc"], said["left"], said["binds_by"]) == (14, True, None),
                f"`fleet {command[0]}` says {said}",
            )


main(globals())
