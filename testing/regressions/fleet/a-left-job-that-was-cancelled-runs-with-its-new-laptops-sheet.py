"""A left reagent whose cancel was left too does not start when its user, with a new identity, repeats her sheet.
CONTROL=1 gives the new laptop a copy of the identity, in place of `invite --replace`."""

from steps import *


def case_the_job_and_its_cancel_were_both_left():
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig), rig.cli("fleet", "status", "--wait", "60s"), invite(rig, "ada")
        rig.cli("run", "seq", "spend", "tag=warm", user="ada")
        rig.cli("worker", "stop", "--wait", "--dir", "seq"), rig.kill("seq")
        sheet = rig.sheet(["worker,task,key,tag", "seq,reagent,FC2,FC2", "seq,reagent,FC1,FC1"])
        rig.cli("batch", sheet, "--leave", user="ada", ok=False)
        cancel = rig.job("cancel", "seq/FC2", "--leave", "--wait", "20s", user="ada")
        need(cancel["cancel_left"], "set-up: the cancel was not left")
        if os.environ.get("CONTROL"):
            (rig.dir / "laptop").mkdir(mode=0o700)
            shutil.copy2(rig.dir / "ada/identity", rig.dir / "laptop")
            shutil.copytree(rig.dir / "ada/fleets", rig.dir / "laptop/fleets")
            rig.add_user("laptop")
        else:
            invite(rig, "ada", "--replace", home="laptop")
        rig.start_worker("seq")
        rig.cli("fleet", "status", "--wait", "60s")
        rig.cli("run", "seq", "spend", "tag=back", "--wait", "60s", user="laptop")
        rig.cli("batch", sheet, "--wait", "30s", user="laptop", ok=False)
        until(lambda: rig.starts()["FC1"], "the row that is still wanted", 60)
        need(not rig.starts()["FC2"], "`cancel_left` was true, and a repeat of the sheet then started FC2")


main(globals())
