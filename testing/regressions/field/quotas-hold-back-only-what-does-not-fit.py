"""A reagent waits for its account's quota, and one that fits under a quota of Btrfs can use its reserve.

Not every kernel has accounts' quotas, so a small preloaded library gives the answer of quotactl_fd(2).
"""

from sites import *

QUOTA = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/quota.h>
int access(const char *, int);
long syscall(long number, long fd, long command, long id, long answer, long e, long f) {
    long (*real)(long, ...) = dlsym(RTLD_NEXT, "syscall");
    if (number != 443 || (unsigned) command != QCMD((unsigned) Q_GETQUOTA, USRQUOTA) || (unsigned) id != 1000)
        return real(number, fd, command, id, answer, e, f);
    long megabytes = access(RAISED, 0) ? 500 : 900;
    *(struct dqblk *) answer = (struct dqblk) {.dqb_bhardlimit = megabytes << 10, .dqb_curspace = 400 << 20};
    return 0;
}
"""


def add_sequencer(rig, folder=None):
    script = f"echo FC1 >> {rig.counter}; head -c 100M /dev/urandom > reads && sync reads && rm reads"
    task = shell_task("sequence", script, more='require_key = true\nreserve = "120MiB"')
    rig.add_worker("w", rig.add_user(), under=folder, tasks=task)


def case_an_accounts_quota_holds_a_reagent_until_it_is_raised():
    with Rig() as rig:
        library, raised = rig.lab / "quota.so", rig.lab / "raised"
        build = ["cc", f'-DRAISED="{raised}"', "-shared", "-fPIC", "-xc", "-", "-o", library]
        subprocess.run(build, input=QUOTA, text=True, check=True)
        add_sequencer(rig), stop(rig)
        account = ("unshare", "--map-user=1000", "--map-group=1000")
        start_under(rig, "w", rig.folders["w"], *account, "env", f"LD_PRELOAD={library}")
        rig.cli("submit", "w", "sequence", "--key", "FC1", "--wait", "30s")
        time.sleep(5)
        need(not rig.starts(), "the reagent was used with 100 MiB for a reserve of 120 MiB")
        raised.touch()
        job = rig.job("wait", "w/FC1", "--wait", "90s")
        need(job["state"] == "succeeded", f"with a larger quota: {job}")


def case_the_try_leaves_the_room_free():
    need(shutil.which("mkfs.btrfs"), "set-up: install btrfs-progs")
    with Rig() as rig:
        (disk := rig.dir / "disk").mkdir()
        rig.mounts.append(disk)
        script = f"""truncate -s 2G {disk}.img && mkfs.btrfs {disk}.img && mount -o loop {disk}.img {disk} &&
            btrfs quota enable {disk} && btrfs subvolume create {disk}/lab && btrfs qgroup limit 170M {disk}/lab"""
        subprocess.run(script, shell=True, check=True, stdout=subprocess.DEVNULL)
        add_sequencer(rig, disk / "lab")
        job = rig.job("run", "w", "sequence", "--key", "FC1", "--wait", "90s")
        need(job["state"] == "succeeded", f"{job}")


main(globals())
