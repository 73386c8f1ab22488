"""A job that ended long ago is reported as over, also by a home that has yet to see its receipt.

The home is on a line of 2 MB/s, and the result has 90 kB. CONTROL=1 makes that 20 kB.
"""

import sealrun
from steps import *

BYTES = 20_000 if os.environ.get("CONTROL") == "1" else 90_000


def case_asked_by_its_id():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("qc", f"head -c {BYTES} /dev/urandom > qc.bin"))
        ids = [rig.job("run", "w", "qc", "--key", f"K{n}")["job"] for n in range(9)]
        (rig.dir / "laptop").mkdir(mode=0o700)
        shutil.copy2(rig.dir / "alice/identity", rig.dir / "laptop")
        rig.add_user("laptop", urls=Line(rig, rtt_s=0.02, bytes_per_s=2e6).urls)
        rig.cli("add", "w", rig.addresses["w"], user="laptop")
        wrong = collections.Counter()
        for job in ids[:3]:
            if (state := rig.job("status", job, user="laptop")["state"]) != "succeeded":
                wrong[f"`status` says {state}"] += 1
        for job in ids[3:6]:
            if not json.loads(rig.cli("proof", job, user="laptop").stdout)["outcome"]:
                wrong["`proof` exits with 0 and has no outcome"] += 1
        with sealrun.Client(rig.dir / "laptop") as client:
            for job in ids[6:]:
                try:
                    client.fetch(job, rig.dir / job)
                except sealrun.NotYetKnown:
                    wrong["Python's `fetch` raises NotYetKnown"] += 1
        need(not wrong, f"of three finished jobs each: {dict(wrong)}")


main(globals())
