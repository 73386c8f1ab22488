"""Once a home that knew of the cancelled job has taken its reagent elsewhere, `--replace` must run nothing.

The desktop does not know the second instrument. CONTROL=1 leaves out the analysis, and `--again`.
"""

from rivals import *


def cancel_a_typo(rig):
    owner = rig.add_user()
    for worker in ("w", "cpu", "spare"):
        rig.add_worker(worker, owner)
    second_machine(rig), rig.cli("add", "spare", rig.addresses["spare"], user="laptop")
    # The rig names every worker in this home, so the desktop is a third.
    second_machine(rig, "desktop"), rig.cli("add", "cpu", rig.addresses["cpu"], user="desktop")
    rig.cli("worker", "pause", "--dir", rig.folders["w"])
    rig.cli("submit", "w", "reagent", "tag=typo", "--key", "FC1", user="laptop")
    rig.cli("cancel", "w/FC1", user="laptop", ok=False)
    rig.cli("worker", "resume", "--dir", rig.folders["w"])


def replace(rig):
    need(rig.starts()["FC1"] == 1, "set-up: the reagent has not run")
    done = rig.cli("run", "w", *FC1, "--replace", user="desktop", ok=False)
    need(
        rig.starts()["FC1"] == 1,
        f"--replace exited {done.returncode}, and FC1 started {rig.starts()['FC1']} times",
    )


def case_an_analysis_elsewhere_has_the_same_key():
    with Rig() as rig:
        cancel_a_typo(rig)
        rig.cli("run", "spare", *FC1, user="laptop")
        rig.cli("run", "cpu", "spend", "tag=analysis", "--key", "other" if CONTROL else "FC1", user="desktop")
        replace(rig)


def case_the_move_had_again():
    with Rig() as rig:
        cancel_a_typo(rig)
        # sealrun advises --again whenever any other worker cannot be asked.
        rig.cli("run", "spare", *FC1, *(() if CONTROL else ["--again"]), user="laptop")
        replace(rig)


main(globals())
