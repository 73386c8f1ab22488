"""A reagent whose cancel was left does not start when its user, with a new identity, repeats her sheet as the worker returns.
The worker has a slow line, and a colleague has left jobs too. CONTROL=1 repeats the sheet only once the worker has read them."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_sheet_waits_for_the_worker():
    with Rig(relays=3) as rig:
        rig.add_user(), found_with_a_hub(rig)
        add_fleet_worker(rig, "seq", shell_task("qc", "true", "reads"))
        rig.cli("fleet", "status", "--wait", "60s"), invite(rig, "ada"), invite(rig, "bob")
        rig.cli("run", "seq", "spend", "tag=warm", user="bob")
        rig.cli("submit", "seq", "reagent", "tag=first", "seconds=held", "--key", "first", user="bob")
        until(lambda: rig.starts()["first"], "Bob's run")
        sheet = rig.sheet(["worker,task,key,tag", "seq,reagent,FC2,FC2", "seq,reagent,FC1,FC1"])
        rig.cli("batch", sheet, "--leave", user="ada")
        rig.cli("worker", "stop", "--dir", "seq"), rig.kill("seq")
        rig.let_end("first")

        count = 150
        for row in range(count):
            (rig.dir / f"{row}.bin").write_bytes(os.urandom(60_000))
        rows = ["worker,task,reads", *(f"seq,qc,{row}.bin" for row in range(count))]
        rig.cli("batch", rig.sheet(rows, "qc.csv"), "--leave", user="bob", ok=False)
        cancel = rig.job("cancel", "seq/FC2", "--leave", "--wait", "20s", user="ada")
        need(cancel["cancel_left"], "set-up: the cancel was not left")
        invite(rig, "ada", "--replace", home="laptop")

        config, line = rig.dir / "seq/worker.toml", Line(rig, rtt_s=0.04, bytes_per_s=2_000_000)
        config.write_text(
            re.sub(r"(?m)^relays = .*", f"relays = {json.dumps(line.urls)}", config.read_text())
        )
        rig.start_worker("seq")
        if CONTROL:
            status = lambda: rig.cli("worker", "status", "--dir", "seq", "--json", ok=False).stdout
            until(lambda: json.loads(status() or "{}").get("jobs", 0) > 20, "Bob's jobs", 120)

        def is_repeat_answered():
            # A command may end while the worker still says "not now", and then nothing sends its rows.
            lines = rig.cli("batch", sheet, "--wait", "20s", user="laptop", ok=False).stdout.splitlines()
            return sum(json.loads(line)["state"] != "pending" for line in lines) == 2

        until(is_repeat_answered, "the repeat", 120)
        until(lambda: rig.starts()["FC1"], "the row that is still wanted", 120)
        time.sleep(3)
        need(not rig.starts()["FC2"], "`cancel_left` was true, and a repeat of the sheet then started FC2")


main(globals())
