"""The worker's folder is renamed, and renamed back, between two of the shim's looks. CONTROL=1 renames nothing."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_success_is_whole():
    with Rig() as rig:
        script = f"for i in $(seq 40); do echo $i >> $SEALRUN_OUT/reads; touch {rig.lab}/$i; sleep 0.1; done"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more='outputs = ["reads"]'))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "1").exists, "the task")
        time.sleep(1.15)  # The shim looks at each whole second.
        if not CONTROL:
            rig.folders["w"].rename(rig.dir / "moved")
            time.sleep(0.5)
            (rig.dir / "moved").rename(rig.folders["w"])
        job = rig.job("run", "w", "seq", "--key", "FC1", "--out", "got")
        lines = len((rig.dir / "got/reads").read_text().split())
        need(job["state"] != "succeeded" or lines == 40, f"it succeeded with {lines} of 40 lines")


main(globals())
