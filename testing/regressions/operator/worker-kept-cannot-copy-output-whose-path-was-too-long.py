"""A reagent writes a file whose path is over the limit, so its job says that the owner can get it with `worker kept`.
CONTROL=1 has it pass `max_output` instead."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
SCRIPT = "for _ in $(seq %d); do d=$(printf d%%.0s $(seq 200)); mkdir $d; cd $d; done; head -c 200000 /dev/zero > reads"


def case_the_owner_gets_the_file():
    with Rig() as rig:
        more = "require_key = true\n" + 'max_output = "100KiB"' * CONTROL
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("deep", SCRIPT % (2 if CONTROL else 21), more=more)
        )
        job = rig.job("run", "w", "deep", "--key", "FC1", "--wait", "60s")
        expect_set_up("worker kept" in job["note"], job["note"])
        copied = rig.cli("worker", "kept", "--dir", "w", job["job"], "--out", "saved", ok=False)
        found = subprocess.getoutput(f"find {rig.dir}/saved -name reads -size 200000c -printf x")
        need(
            not copied.returncode and found.startswith("x"),
            f"`kept --out` gave {copied.stderr.strip()[-200:]!r}",
        )


main(globals())
