"""A colleague ran the reagent FC1. Ada leaves an analysis under that key and another job, and cancels the first
three times during an outage."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(is_by_id):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("ada")
        second_machine(rig, of="ada")
        rig.cli("run", "w", "reagent", "tag=run", "--key", "FC1")
        for home in ("ada", "laptop"):
            rig.cli("run", "w", "spend", "tag=warm", user=home)
        stop(rig)
        rig.cli("submit", "w", "spend", "tag=analysis", "--key", "FC1", "--leave", user="ada")
        rig.cli("submit", "w", "spend", "tag=other", "--key", "other", "--leave", user="ada")
        rig.kill("relay0")
        cancels, name = [], "w/FC1"
        if is_by_id:
            name = rig.job("cancel", name, "--wait", "1s", user="laptop")["job"]
        for turn in range(1 if CONTROL else 3):
            cancels.append(rig.spawn(f"cancel{turn}", "cancel", name, "--leave", user="laptop"))
            time.sleep(1)
        # Each command then leaves a copy of its own.
        for cancel in cancels:
            cancel.send_signal(signal.SIGSTOP)
        rig.start_relay(0)
        for cancel in cancels:
            cancel.send_signal(signal.SIGCONT)
        need([cancel.wait(60) for cancel in cancels] == [14] * len(cancels), "set-up: the cancels")
        start(rig)
        until(lambda: rig.starts()["other"], "the other left job", 30)
        need(not rig.starts()["analysis"], "the cancelled job ran")


def case_copies_of_a_left_cancel_hold_up_no_left_job():
    attempt(True)


def case_several_left_cancels_hold_up_no_left_job():
    attempt(False)


main(globals())
