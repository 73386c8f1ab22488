"""Ada's keyed step takes a file of a colleague's run, by key. Nine days later she repeats it on her laptop."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
TASKS = shell_task("make", "echo reads > reads.txt", more="require_key = true") + shell_task(
    "use", 'cat "$1"', "reads"
)
STEP = ("run", "w", "use", "reads=sealrun://w/FC1/reads.txt", "--key", "FC1-align")


def case_a_repeat_gives_the_first_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=TASKS, env=fake_clock(rig))
        rig.add_colleague("ada")
        second_machine(rig, of="ada")
        rig.cli("run", "w", "make", "--key", "FC1", "--reader", "ada", "--out", "out")
        first = rig.job(*STEP, user="ada")
        pass_days(rig, 3 if CONTROL else 9)
        repeat = rig.job(*STEP, user="laptop")
        need(
            repeat.get("job") == first["job"], f"the repeat exited with {repeat['rc']}: {repeat.get('error')}"
        )


main(globals())
