"""`batch --cancel` is said in a home that lacks the requests of a sheet's rows without keys, which the worker remembers."""

from steps import *

ROWS = ["worker,task,tag", "w,spend,A", "w,spend,B"]


def begin(rig):
    rig.add_worker("w", rig.add_user()), second_machine(rig)
    rig.cli("worker", "pause", "--dir", rig.folders["w"])
    return rig.sheet(ROWS)


def need_starts(rig, count):
    rig.cli("worker", "resume", "--dir", rig.folders["w"])
    rig.cli("run", "w", "spend", "tag=last")
    until(lambda: not json.loads(rig.cli("jobs", "--everywhere", "--open", "--json").stdout), "the queue")
    need(rig.starts()["A"] == rig.starts()["B"] == count, f"the starts are {dict(rig.starts())}")


def case_the_sheet_was_sent_from_another_machine():
    with Rig() as rig:
        sheet = begin(rig)
        rig.cli("batch", sheet, "--leave")
        rig.cli("batch", sheet, "--cancel", user="laptop", ok=False)
        need_starts(rig, 0)


def case_another_machine_has_run_it_again():
    with Rig() as rig:
        sheet = begin(rig)
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        rig.cli("batch", sheet), rig.cli("batch", sheet, user="laptop")
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        rig.cli("batch", sheet, "--again", "--leave", user="laptop")
        rig.cli("batch", sheet, "--cancel", ok=False)
        need_starts(rig, 1)


def lose_the_requests(rig):
    sheet = begin(rig)
    (rig.dir / "input").write_text("data")
    load = shell_task("load", f"echo F >> {rig.counter}", "data")
    change_tasks(rig, "[tasks.spend]", load + "[tasks.spend]"), rig.cli("tasks", "w")
    rig.sheet([ROWS[0] + ",data", *(row + "," for row in ROWS[1:]), "w,load,,input"])
    shutil.copytree(rig.dir / "alice/outbox", rig.dir / "older")
    rig.cli("batch", sheet, "--leave")
    shutil.rmtree(rig.dir / "alice/outbox")
    (rig.dir / "older").rename(rig.dir / "alice/outbox")
    return sheet


def case_an_older_outbox_was_put_back():
    with Rig() as rig:
        rig.cli("batch", lose_the_requests(rig), "--cancel", ok=False)
        need_starts(rig, 0)
        need(not rig.starts()["F"], "the row with a file ran")


def case_an_older_outbox_was_put_back_and_the_worker_is_off():
    with Rig() as rig:
        sheet = lose_the_requests(rig)
        stop(rig)
        said = rig.cli("batch", sheet, "--cancel", "--leave", ok=False)
        need("3 with a cancel left" in said.stderr, f"set-up: {said.stderr}")
        start(rig), need_starts(rig, 0)
        need(not rig.starts()["F"], "the row with a file ran")


main(globals())
