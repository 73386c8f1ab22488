"""A row without a key whose cancel was left does not start when its user, with a new identity, repeats her sheet.
CONTROL=1 gives the rows keys."""

from steps import *

ROWS = ["worker,task,tag,key", "seq,spend,unwanted,A", "seq,spend,wanted,B"]


def repeat_from_a_new_laptop(is_queued):
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig), rig.cli("fleet", "status", "--wait", "60s"), invite(rig, "ada")
        rig.cli("run", "seq", "spend", "tag=warm", user="ada")
        sheet = rig.sheet(ROWS if os.environ.get("CONTROL") else [row.rpartition(",")[0] for row in ROWS])
        if is_queued:
            rig.cli("worker", "pause", "--dir", "seq")
            rig.cli("batch", sheet, "--leave", user="ada")
        rig.cli("worker", "stop", "--dir", "seq"), rig.kill("seq")
        lines = rig.cli("batch", sheet, "--leave", user="ada").stdout.splitlines()
        [job] = [it["job"] for it in map(json.loads, lines) if it["params"]["tag"] == "unwanted"]
        cancel = rig.job("cancel", job, "--leave", "--wait", "20s", user="ada")
        need(cancel["cancel_left"], "set-up: the cancel was not left")
        invite(rig, "ada", "--replace", home="laptop")
        rig.start_worker("seq")
        rig.cli("fleet", "status", "--wait", "60s")
        if is_queued:
            rig.cli("worker", "resume", "--dir", "seq")
        rig.cli("run", "seq", "spend", "tag=back", "--wait", "60s", user="laptop")
        rig.cli("batch", sheet, "--leave", user="laptop")
        rig.cli("run", "seq", "spend", "tag=last", "seconds=1", "--wait", "60s", user="laptop")
        until(lambda: rig.starts()["wanted"], "the row that is still wanted")
        need(not rig.starts()["unwanted"], "`cancel_left` was true, and the sheet's repeat started that row")


def case_the_row_was_left():
    repeat_from_a_new_laptop(is_queued=False)


def case_the_row_was_queued():
    repeat_from_a_new_laptop(is_queued=True)


main(globals())
