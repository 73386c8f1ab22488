"""The same command and the same file, before and after the lab changes the task's definition."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def check(old, new):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        command = [
            "batch",
            rig.sheet(["tag,seconds,Lane", "a,0.50,1", "b,0.50,2"]),
            "--worker",
            "w",
            "--task",
            "spend",
        ]
        rig.cli(*command, "--leave")
        until(lambda: len(rig.starts()) == 2, "the starts")
        if not CONTROL:
            change_tasks(rig, old, new)
        said = rig.cli(*command, "--out", "results", ok=False).stderr
        need(rig.starts() == {"a": 1, "b": 1}, f"the starts are {dict(rig.starts())}, and it said {said!r}")


def case_a_type_is_tightened():
    check(
        'params.seconds = { type = "string", default = "0" }',
        'params.seconds = { type = "float", default = 0 }',
    )


def case_a_parameter_is_added_for_a_column_that_was_skipped():
    check('"{exit}"]\n', '"{exit}", "{lane}"]\nparams.lane = { type = "int", default = 1 }\n')


main(globals())
