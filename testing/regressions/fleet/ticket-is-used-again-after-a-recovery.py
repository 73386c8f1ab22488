"""`seq2` joins and runs FC1. The relay's host hides its joining, and the coordinator is recovered without its old host. The ticket then
looks unused, so it goes to another machine, or is issued again. CONTROL=1 hides nothing."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def set_up(rig, folder, ticket):
    if (
        rig.cli("worker", "init", "--dir", folder, "--fleet", ticket, user="workstation", ok=False).returncode
        == 0
    ):
        with open(rig.dir / folder / "worker.toml", "a") as config:
            config.write(rig.counted_tasks())
        rig.start_worker(folder)


def second_machine(next_ticket):
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        fleet_with_a_hub(rig), invite(rig, "ada"), invite(rig, "bob")
        ticket = rig.cli("fleet", "enrol", "seq2").stdout.strip()
        rig.cli("fleet", "status", "--wait", "60s"), rig.kill("seq")
        with hidden_afterwards(rig, volume, TRIGGER):
            rig.cli("fleet", "coordinator", "--wait", "60s")
            set_up(rig, "seq2", ticket)
            rig.cli("run", "seq2", *FC1, user="ada")
            rig.kill("seq2"), rig.kill("hub")
        rig.start_worker("seq")
        rig.cli("run", "seq", "spend", "tag=warm", user="bob")
        rig.cli("fleet", "coordinator", "seq", "--recover", "--without", "hub")
        set_up(rig, "other", next_ticket(rig) or ticket)
        job = rig.job("run", "seq", *FC1[:-1], "8s", user="bob")
        started_once(rig)
        until(lambda: rig.job("fleet", "coordinator")["awaited"] == ["seq2"], f"a wait for seq2, with {job}")


def case_the_same_ticket():
    second_machine(lambda rig: None)


def case_a_new_ticket_of_the_same_name():
    second_machine(lambda rig: rig.cli("fleet", "enrol", "seq2", ok=False).stdout.strip())


main(globals())
