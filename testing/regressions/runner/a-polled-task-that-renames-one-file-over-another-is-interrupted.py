"""A task writes two files side by side, and then renames the shorter over the longer. Nothing is restored.

Its folder is one that the shim only polls. With CONTROL=1 inotify watches it.
"""

from sites import *

CONTROL = os.environ.get("CONTROL")
NO_INOTIFY = 'echo 0 > /proc/sys/user/max_inotify_instances; exec "$@"'
# Files that are opened together usually have one time of birth. On a busy machine that may take a few tries.
FILTER = """
until rm -f reads best; exec 3> reads 4> best; [ "$(stat -c %w reads)" = "$(stat -c %w best)" ]; do :; done
for n in $(seq 20); do echo read $n >&3; [ $n -gt 9 ] || echo read $n >&4; sleep 0.1; done
exec 3>&- 4>&-; sleep 3; mv best reads
"""


def filter_reads(newer_folders, *wrapper):
    with Rig() as rig:
        script = f"mkdir a; sleep 2; mkdir $(seq {newer_folders}); sleep 2; cd a; {FILTER}"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true"))
        stop(rig), start_under(rig, "w", rig.folders["w"], *wrapper)
        job = rig.job("run", "w", "seq", "--key", "FC1", "--wait", "90s")
        need(job["state"] == "succeeded", f"FC1 is {job['state']}: {job['note']}")


def case_too_many_folders():
    filter_reads(1 if CONTROL else 1100)


def case_no_inotify_instance():
    filter_reads(1, *["unshare", "--map-root-user", "sh", "-c", NO_INOTIFY, "sh"] * (not CONTROL))


main(globals())
