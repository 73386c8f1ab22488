"""An instrument has one reagent running and one queued. Its administrator follows "Give up a machine or its disk".
CONTROL=1 first lets the queue run out, which the guide does not ask for."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_queued_job_ends_or_a_command_objects():
    with Rig() as rig:
        two_instruments(rig)
        rig.cli("submit", "seq", "reagent", "tag=FC0", "seconds=held", "--key", "FC0", user="ada")
        until(lambda: rig.starts()["FC0"], "the first run", 60)
        rig.cli("submit", "seq", *FC1, user="ada")
        if CONTROL:
            rig.let_end("FC0"), rig.cli("wait", "seq/FC1", "--wait", "60s", user="ada")

        retire = rig.spawn("retire", "worker", "retire", "--dir", "seq")
        if not CONTROL:
            until(lambda: rig.job("worker", "status", "--dir", "seq")["state"] == "stopping", "the stop")
        rig.let_end("FC0")
        code, said = retire.wait(90), (rig.dir / "retire.err").read_text().strip()
        if code or "queue" in said:
            return said
        rig.kill("seq"), shutil.rmtree(rig.dir / "seq"), shutil.rmtree(rig.dir / "seq.jobs")
        removed = rig.cli("fleet", "remove", "seq", ok=False)
        if removed.returncode:
            return removed.stderr

        if rig.job("wait", "seq/FC1", "--wait", "30s", user="ada").get("state") == "accepted":
            cancel = rig.job("cancel", "seq/FC1", "--wait", "10s", user="ada").get("state")
            moved = rig.job("run", "seq2", *FC1, "--again", user="ada").get("state")
            need(False, f"retire said {said!r}. FC1 is {cancel} even after a cancel, and a {moved} on seq2")


main(globals())
