"""A worker runs under an ordinary account, outside the systemd unit. One user's task lists processes during another's."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


ORDINARY_ACCOUNT = ["unshare", "--map-user=1000", "--map-group=1000"]


def case_a_task_does_not_see_another_users_parameters():
    with Rig() as rig:
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("list", "cat /proc/[0-9]*/cmdline | tr '\\0' ' '")
        )
        rig.add_colleague("bob")
        stop(rig)
        start_under(rig, "w", rig.folders["w"], *ORDINARY_ACCOUNT * TRIGGER)
        rig.cli("submit", "w", "spend", "tag=patient-4711", "seconds=60")
        until(lambda: rig.starts()["patient-4711"], "Alice's job")
        seen = rig.cli("run", "w", "list", "--wait", "30s", user="bob").stdout
        need("bash" in seen, "set-up: the task should see itself")
        need("patient-4711" not in seen, "Bob's result has a parameter of Alice's job")


main(globals())
