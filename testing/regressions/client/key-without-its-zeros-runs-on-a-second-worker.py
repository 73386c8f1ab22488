"""One home ran reagent 007123 on `w`. A spreadsheet drops the zeros, and the row goes to `v`. CONTROL=1: the zeros stay."""

from steps import *

AGAIN = "007123" if os.environ.get("CONTROL") else "7123"


def two_workers(rig):
    alice = rig.add_user()
    rig.add_worker("w", alice)
    rig.add_worker("v", alice)
    rig.cli("run", "w", "reagent", "tag=a", "--key", "007123")


def case_a_home_stops_the_key_from_going_to_a_second_worker():
    with Rig() as rig:
        two_workers(rig)
        done = rig.cli("batch", rig.sheet(["worker,task,key,tag", f"v,reagent,{AGAIN},a"]), ok=False)
        need(rig.starts()["a"] == 1, f"exit {done.returncode}, and the reagent ran {rig.starts()['a']} times")


def case_a_cancel_there_does_not_say_that_it_never_will():
    with Rig() as rig:
        two_workers(rig)
        said = rig.cli("cancel", f"v/{AGAIN}", ok=False).stderr
        need("never will" not in said, f"of a reagent that this home has run: {said!r}")


main(globals())
