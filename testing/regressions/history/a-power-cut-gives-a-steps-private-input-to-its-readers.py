"""A shared step takes a private job's file, and its worker loses power in the step's first seconds.

The power cut is a copy of the disk as it is at that moment, with no sync. CONTROL=1 kills the same processes, and keeps the disk.
"""

from steps import *
from volumes import Machines, Volume, sh


def case_a_reader_gets_no_input_that_the_task_only_read():
    with Machines(relays=3) as rig:
        volume, began = Volume(rig, "disk"), rig.lab / "began"
        tasks = shell_task("genome", "head -c 2000000 /dev/urandom > patient.vcf")
        tasks += shell_task("summary", f'wc -c < "$1"; echo $$ > {began}; exec sleep 300', "vcf")
        rig.add_worker("w", rig.add_user(), under=volume.path, tasks=tasks)
        rig.add_colleague("bob")
        source = rig.job("run", "w", "genome", "--key", "G1", "--private", "--out", "private")["job"]
        need(
            rig.cli("fetch", source, "--out", "none", "--wait", "5s", user="bob", ok=False).returncode,
            "set-up",
        )
        sh(f"sync -f {volume.path}")
        step = rig.job(
            "submit", "w", "summary", "vcf=sealrun://w/G1/patient.vcf", "--key", "S1", "--reader", "bob"
        )
        until(lambda: began.exists() and began.read_text(), "the step's start", 60)
        time.sleep(1)
        kill_with_shims(rig)
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(began.read_text()), signal.SIGKILL)
        if not os.environ.get("CONTROL"):
            sh(f"cp --sparse=always {volume.image} {volume.saved}")
            volume.roll_back(), rig.reboot("w")
        start(rig)
        job = rig.job("fetch", step["job"], "--out", "shared", "--wait", "60s", user="bob")
        need(job.get("state") == "interrupted", f"set-up: {job}")
        secret = (rig.dir / "private/patient.vcf").read_bytes()
        for copy in (rig.dir / "shared").rglob("patient.vcf"):
            same = len(os.path.commonprefix([copy.read_bytes(), secret]))
            sys.exit(
                f"bob got {copy.name}, with {same} of the private job's {len(secret)} bytes: {job['note']}"
            )


main(globals())
