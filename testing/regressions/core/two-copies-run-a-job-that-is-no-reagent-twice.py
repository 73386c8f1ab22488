"""A worker is cut off, and its copy runs a job without a key from their queue. Both nodes that know of that
lose their disks, and the original returns. CONTROL=1 spares one."""

from sites import *


def case_an_original_does_not_run_its_copys_job_again():
    with Rig(relays=3) as rig:
        line = worker_behind_a_line(rig)
        rig.cli("worker", "pause", "--dir", "w")
        job = rig.job("submit", "w", "spend", "tag=FC1", "--wait", "60s")["job"]
        time.sleep(2)
        line.is_cut = True
        rig.kill("relay2")
        start_a_copy(rig, without=2)
        rig.cli("worker", "resume", "--dir", "copy")
        rig.cli("wait", job, "--wait", "60s")
        for name in ("copy", "relay0", "relay1"):
            rig.kill(name)
        for index in range(1 if os.environ.get("CONTROL") else 2):
            shutil.rmtree(rig.dir / f"relay{index}")
        for index in range(3):
            rig.start_relay(index)
        line.is_cut = False
        rig.cli("worker", "resume", "--dir", "w", ok=False)
        if os.environ.get("CONTROL"):
            rig.cli("run", "w", "spend", "tag=later", "--wait", "5s", ok=False)
        else:
            wait_for_a_gap(rig)
            rig.cli("run", "w", "spend", "tag=later", "--wait", "90s")
        started_once(rig)


main(globals())
