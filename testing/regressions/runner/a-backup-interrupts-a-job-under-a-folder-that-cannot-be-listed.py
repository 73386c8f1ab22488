"""A backup puts back the access time of a folder that the worker's account may not list, in the first half second of a job.

CONTROL=1 leaves out `--atime-preserve`.
"""

from backups import *


def case_a_task_without_require_key():
    def as_another_account(rig, workers):
        stop(rig)
        rig.dir.chmod(0o755), rig.lab.chmod(0o777), rig.counter.chmod(0o666), workers.chmod(0o711)
        subprocess.run(["chown", "-R", "65534:65534", *workers.iterdir()], check=True)
        account = {"user": 65534, "group": 65534, "extra_groups": [], "env": {"HOME": str(rig.lab)}}
        with open(rig.dir / "w.err", "ab") as log:
            command = [BINARY, "worker", "run", "--dir", rig.folders["w"]]
            rig.processes["w"] = subprocess.Popen(command, cwd=rig.dir, stderr=log, **account)
        warm_up(rig, workers)

    run_under_backups(as_another_account)


main(globals())
