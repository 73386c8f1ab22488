"""A worker is cut off, and its copy runs a keyed job whose task has no `require_key`. Both nodes that know of that
lose their disks, and the original returns. CONTROL=1 spares one."""

from sites import *

JOB = ("spend", *FC1[1:])


def case_an_original_does_not_run_its_copys_job_again():
    with Rig(relays=3) as rig:
        line = worker_behind_a_line(rig)
        second_machine(rig)
        time.sleep(2)
        line.is_cut = True
        rig.kill("relay2")
        start_a_copy(rig, without=2)
        rig.cli("run", "w", *JOB)
        for name in ("copy", "relay0", "relay1"):
            rig.kill(name)
        for index in range(1 if os.environ.get("CONTROL") else 2):
            shutil.rmtree(rig.dir / f"relay{index}")
        for index in range(3):
            rig.start_relay(index)
        line.is_cut = False
        rig.cli("run", "w", *JOB, user="laptop", ok=False)
        started_once(rig)


main(globals())
