"""One worker's result cannot be had, and the healthy worker's rows are never tried. CONTROL=1 puts its row last."""

from steps import *


def case_rows_of_a_healthy_worker_are_saved():
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner)
        rig.add_worker("far", owner)
        rig.spawn("m", "mirror", "--dir", rig.dir / "m", *rig.relay_flags(None))
        until(lambda: (rig.dir / "m.out").read_text().strip(), "the mirror's address")
        own = (rig.dir / "m.out").read_text().strip()
        rig.cli("worker", "mirrors", "--dir", rig.folders["far"], "--use", own)
        status = lambda: json.loads(rig.cli("worker", "status", "--dir", rig.folders["far"], "--json").stdout)
        until(lambda: [it["address"] for it in status()["journal"]["mirrors"]] == [own], "the move", 60)
        bad = ["far,spend,F,f,70000000"]
        good = [f"w,spend,K{n},t{n},300000" for n in range(6)]
        rows = good + bad if os.environ.get("CONTROL") else bad + good
        sheet = rig.sheet(["worker,task,key,tag,bytes", *rows])
        rig.cli("batch", sheet)
        rig.kill("far"), rig.kill("m")  # That lab is switched off.
        tries = []
        for _ in range(3):
            done = rig.cli("batch", sheet, "--out", "out", "--wait", "5s", ok=False)
            tries.append(sum(rig.intact(f"t{n}", f"out/K{n}") for n in range(6)))
        need(tries[0] == 6, f"of w's 6 results, three tries saved {tries}: {done.stderr[-330:]!r}")


main(globals())
