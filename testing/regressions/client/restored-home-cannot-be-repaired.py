"""A backup of a home is copied back over it, after its outbox has begun a new segment."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_repair_makes_a_home_usable_after_its_backup_was_copied_over_it():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("qc", "head -c 60000 /dev/urandom > qc.bin"))
        rig.cli("run", "w", "qc", "--key", "before")
        subprocess.run(["cp", "-a", rig.dir / "alice", rig.dir / "backup"], check=True)
        for number in range(10):
            rig.cli("run", "w", "qc", "--key", f"K{number}")
        if CONTROL:
            shutil.rmtree(rig.dir / "alice")
        subprocess.run(["cp", "-a", f"{rig.dir}/backup/.", rig.dir / "alice"], check=True)
        repaired = rig.cli("repair", ok=False).stderr.strip()
        for command in (["jobs"], ["fetch", "w/K0", "--out", "K0"], ["run", "w", "qc", "--key", "K0"]):
            done = rig.cli(*command, ok=False)
            need(
                done.returncode == 0,
                f"`repair` said {repaired!r}, and then `{command[0]}`: {done.stderr.strip()[-150:]!r}",
            )


main(globals())
