"""One home is used on machines that share its folder, that are clones, or that had a conflict under an earlier release
(SEALRUN_OLD_BIN). Right: once it has all their files, it stops every second run. A boot ID stands for a machine."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import rig as rigs
from rig import *


def on(rig, machine, *args):
    boot = rig.dir / f"{machine}.boot"
    boot.exists() or boot.write_text(f"{uuid.uuid4()}\n")
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", script, boot, BINARY, *args]
    return subprocess.run(command, env=rig.env("alice"), cwd=rig.dir, capture_output=True, text=True)


def sheets(rig, *names, rows=1):
    for name in names:
        rig.sheet(["worker,task,tag"] + [f"w,spend,{name}{row}" for row in range(rows)], name)


def rsync(*args):
    copy_live("rsync", "-a", *map(str, args))


def need_one_start_each(rig, count):
    starts = rig.starts()
    need(sorted(starts.values()) == [1] * count, f"the starts were {starts}")


def case_machines_share_one_folder():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        machines = "abcdefg"
        sheets(rig, *machines, rows=30)

        def work(first):
            order = machines[first:] + machines[:first]
            return [on(rig, order[0], "batch", sheet) for sheet in order]

        with ThreadPoolExecutor(len(machines)) as pool:
            for all_done in pool.map(work, range(len(machines))):
                for done in all_done:
                    need(done.returncode == 0, f"`batch` said {done.stderr[-200:]!r}")
        need_one_start_each(rig, 210)
        listed = len(json.loads(rig.cli("jobs", "--all", "--json").stdout))
        need(listed == 210, f"the home lists {listed} jobs")


def case_clones_have_the_same_inodes():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        home, image, first = (f"{rig.dir}/{name}/" for name in ("alice", "image", "first"))
        sheets(rig, "a", "b")
        rsync("--xattrs", home, image)
        on(rig, "first", "batch", "a")
        rsync(home, first), rsync("--xattrs", "--checksum", "--inplace", "--delete", image, home)
        on(rig, "second", "batch", "b")
        rsync("--ignore-existing", first, home)
        on(rig, "second", "batch", "a"), on(rig, "second", "batch", "b")
        need_one_start_each(rig, 2)


def case_a_tool_kept_the_loser_of_a_conflict_before_the_upgrade():
    if not os.environ.get("SEALRUN_OLD_BIN"):
        return "skipped"
    rigs.BINARY = Path(os.environ["SEALRUN_OLD_BIN"])
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        sheets(rig, "a", "b")
        rsync(f"{rig.dir}/alice/", rig.dir / "laptop")
        rig.cli("batch", "a"), rig.cli("batch", "b", user="laptop")
        rig.kill("w"), rig.kill("relay0")
        rigs.BINARY = BINARY
        rig.start_relay(0), rig.start_worker("w")
        rig.cli("batch", "a")
        for name in "00000001.sync-conflict-20270101-120000-ABCDEFG", "00000001 (laptop's conflicted copy)":
            shutil.copy(rig.dir / "laptop/outbox/00000001", rig.dir / "alice/outbox" / name)
            rig.cli("batch", "b", "--resume"), rig.cli("batch", "a")
        need_one_start_each(rig, 2)


main(globals())
