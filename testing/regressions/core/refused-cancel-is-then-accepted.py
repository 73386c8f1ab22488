"""Ada's grant was ended and given again. She cancels a key while the worker is frozen, and it then thaws."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_worker_signs_one_answer():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("ada")
        rig.cli("run", "w", "spend", "tag=warm", user="ada")
        rig.cli("worker", "revoke", "--dir", rig.folders["w"], "ada")
        rig.cli("worker", "allow", "--dir", rig.folders["w"], "ada", rig.add_user("ada"))
        if not CONTROL:
            rig.processes["w"].send_signal(signal.SIGSTOP)
        cancel = rig.spawn("cancel", "cancel", "w/FC1", user="ada")
        if not CONTROL:
            until(lambda: "is left" in (rig.dir / "cancel.err").read_text(), "the cancel to be left", 60)
            rig.processes["w"].send_signal(signal.SIGCONT)
        cancel.wait(60)
        time.sleep(3)
        job = rig.job("status", "w/FC1", user="ada")
        need(
            not job.get("contradiction"),
            f"`cancel` exited with {cancel.returncode}, and then: {job.get('error')}",
        )


main(globals())
