"""A task clears the way for a tool that insists on making its own output folder. The control removes nothing."""

from rig import *

REMOVE = ":" if os.environ.get("CONTROL") else "rm -r $SEALRUN_OUT"
WRITE = "mkdir -p $SEALRUN_OUT; echo ACGT > $SEALRUN_OUT/contigs"


def ends(state, *scripts):
    with Rig() as rig:
        tasks = "".join(shell_task(f"t{n}", f"cd; {script}") for n, script in enumerate(scripts))
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        for n, script in enumerate(scripts):
            job = rig.job("run", "w", f"t{n}", "--out", f"got{n}")
            need((job["state"], job["files"]) == (state, ["contigs"]), f"{job['state']} after {script}")


def case_a_folder_that_never_held_anything_may_be_remade():
    ends(
        "succeeded",
        f"{REMOVE}; {WRITE}",
        f"{REMOVE}; sleep 1; {WRITE}; sleep 1",
        f"{REMOVE}; mkdir -p $SEALRUN_OUT; sleep 1; {REMOVE}; {WRITE}",
    )


def case_a_finished_folder_may_take_an_unused_ones_place():
    move = "mv done/* $SEALRUN_OUT" if REMOVE == ":" else "mv -T done $SEALRUN_OUT"
    ends("succeeded", f"mkdir done; echo ACGT > done/contigs; {move}")


def case_the_loss_of_a_folder_that_held_a_file_is_noticed():
    lose = f"echo ACGT > $SEALRUN_OUT/reads; sleep 1; rm -r $SEALRUN_OUT; {WRITE}"
    remake = f"{REMOVE}; mkdir -p $SEALRUN_OUT"
    ends("interrupted", lose, f"{remake}; {lose}", f"{remake}; sleep 1; {lose}")


main(globals())
