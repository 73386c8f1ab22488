"""A key is freed and run again from a laptop. The desktop then fetches it while it is offline. The control is online."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_key_never_gives_its_former_job_as_its_result():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        old = rig.job("run", "w", "reagent", "tag=old", "--key", "FC1")
        rig.cli("worker", "forget-keys", "--dir", rig.folders["w"], "owner", "FC1")
        rig.cli("run", "w", "reagent", "tag=new", "--key", "FC1", user="laptop")
        time.sleep(12)
        if TRIGGER:
            stop(rig), rig.kill("relay0")
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "20s")
        need(
            job["rc"] or job["job"] != old["job"],
            f"it exited with 0 and the old output, {job.get('stdout')!r}",
        )


main(globals())
