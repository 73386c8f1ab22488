"""A worker may make no namespaces, as in most containers, so its sandbox is Landlock alone. A task runs a stray `chmod`."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


# The limits belong to the new user namespace, and end with it.
NO_NAMESPACES = ["unshare", "--map-root-user", "sh", "-c"]
NO_NAMESPACES += [
    'echo 0 | tee /proc/sys/user/max_user_namespaces /proc/sys/user/max_mnt_namespaces; exec "$@"',
    "sh",
]


def case_a_task_cannot_change_the_mode_of_the_workers_key():
    with Rig() as rig:
        key = rig.dir / "w/identity"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("tidy", f"chmod 666 {key}; true"))
        stop(rig)
        start_under(rig, "w", rig.folders["w"], *NO_NAMESPACES * TRIGGER)
        rig.cli("run", "w", "tidy", "--wait", "30s")
        need(
            key.stat().st_mode & 0o777 == 0o600,
            f"the worker's key now has the mode {key.stat().st_mode & 0o777:o}",
        )


main(globals())
