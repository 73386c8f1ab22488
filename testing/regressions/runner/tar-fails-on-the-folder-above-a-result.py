"""A task packs the folder above its own, which takes 3 s. CONTROL=1 names a folder inside that one."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_tar_finds_nothing_changed():
    with Rig() as rig:
        pack = f"tar -C .. -c {'out' if CONTROL else '.'} | (sleep 3; wc -c)"
        script = f"set -o pipefail; head -c 3000000 /dev/zero > a; {pack}"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("pack", script))
        job = rig.job("run", "w", "pack")
        need(job["state"] == "succeeded", f"it {job['state']}: {job['stderr']!r}")


main(globals())
