"""A worker restarts while its XFS disk is full. Needs root. CONTROL=1 takes ext4 instead."""

from steps import *

MKFS = shutil.which("mkfs.ext4" if os.environ.get("CONTROL") == "1" else "mkfs.xfs") or sys.exit(77)


def case_a_task_has_filled_the_disk():
    with Rig() as rig:
        (disk := rig.dir / "disk").mkdir()
        make = f"truncate -s 320M image && {MKFS} -q image && mount -o loop image disk"
        subprocess.run(make, shell=True, cwd=rig.dir, check=True)
        rig.mounts.append(disk)
        # Like an instrument's driver, it waits for room.
        script = f"until [ -e {rig.lab}/go ]; do cat /dev/zero >> reads 2> /dev/null; sleep 0.02; done"
        rig.add_worker("w", rig.add_user(), under=disk, tasks=shell_task("acquire", script))
        earlier = rig.job("run", "w", "spend", "tag=a", "bytes=20000000", "--key", "FC0")
        rig.cli("submit", "w", "acquire", "--key", "FC1")
        until(lambda: shutil.disk_usage(disk).free < 200_000, "a full disk", 60)
        # The worker gives up its ballast over four seconds, if it does.
        time.sleep(6)
        rig.cli("worker", "stop", "--dir", disk / "w"), rig.kill("w")
        rig.start_worker("w")
        freed = rig.cli("worker", "kept", "--dir", disk / "w", earlier["job"], "--remove", ok=False)
        (rig.lab / "go").touch()
        need(
            freed.returncode == 0, f"no room can be freed: {(rig.dir / 'w.err').read_text().splitlines()[-1]}"
        )


main(globals())
