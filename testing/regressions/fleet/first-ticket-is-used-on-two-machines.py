"""The relay's host hides that a fleet's first ticket was used, and it is given to a second machine, which Bob then finds
under the same name. CONTROL=1 hides nothing."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def first_ticket(rig):
    rig.add_user(), rig.cli("fleet", "init", "core"), invite(rig, "bob")
    return rig.cli("fleet", "enrol", "seq").stdout.strip()


def set_up(rig, folder, ticket):
    init = rig.cli("worker", "init", "--dir", folder, "--fleet", ticket, user="workstation", ok=False)
    if init.returncode == 0:
        with open(rig.dir / folder / "worker.toml", "a") as config:
            config.write(rig.counted_tasks())
        rig.start_worker(folder)


def case_only_one_of_them_gives_out_keys():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        ticket = first_ticket(rig)
        with hidden_afterwards(rig, volume, TRIGGER):
            set_up(rig, "seq", ticket)
            rig.cli("run", "seq", *FC1)
            rig.kill("seq")
        set_up(rig, "other", ticket)
        for _ in range(2):
            rig.job("run", "seq", *FC1[:-1], "8s", user="bob")
            started_once(rig)
            rig.cli("fleet", "status", ok=False)


def case_a_reagent_says_that_it_waits_for_the_founder():
    with Rig() as rig:
        set_up(rig, "seq", first_ticket(rig))
        job = rig.job("run", "seq", *FC1[:-1], "8s", user="bob")
        need("founder" in str(job["waiting"]), f"the job is {job['state']}: {job['waiting']}")
        rig.cli("fleet", "people")
        rig.cli("run", "seq", *FC1, user="bob")


def case_a_first_ticket_that_is_issued_again_needs_no_waiver():
    with Rig() as rig:
        first_ticket(rig), add_fleet_worker(rig, "seq")
        rig.cli("run", "seq", *FC1)


main(globals())
