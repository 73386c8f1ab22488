"""A worker runs under an ordinary account, outside the systemd unit. One user's task lists processes during another's.

A stated limit: Linux shows arguments to every account. A value that is passed through `env` is in none."""

from sites import *

ORDINARY_ACCOUNT = ["unshare", "--map-user=1000", "--map-group=1000"]


HIDDEN = 'params.id.type = "string"\nenv.PATIENT = "{id}"'


def case_arguments_show_and_variables_do_not():
    with Rig() as rig:
        tasks = shell_task("list", "cat /proc/[0-9]*/cmdline | tr '\\0' ' '")
        tasks += shell_task("discreet", f"echo $PATIENT >> {rig.counter}; sleep 60", more=HIDDEN)
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        rig.add_colleague("bob")
        stop(rig)
        start_under(rig, "w", rig.folders["w"], *ORDINARY_ACCOUNT)
        rig.cli("submit", "w", "spend", "tag=patient-4711", "seconds=60")
        rig.cli("submit", "w", "discreet", "id=patient-0815")
        until(lambda: len(rig.starts()) == 2, "Alice's jobs")
        seen = rig.cli("run", "w", "list", "--wait", "30s", user="bob").stdout
        need("patient-4711" in seen, "the argument is hidden, so the manual is out of date")
        need("patient-0815" not in seen, "Bob's result has a variable of Alice's job")


main(globals())
