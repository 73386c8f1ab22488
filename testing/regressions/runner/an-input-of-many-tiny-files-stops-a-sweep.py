"""One job of a short task has a folder of 40,000 tiny files as its input, which is under 2 MiB in all, and two small jobs follow it.
With CONTROL=1 one larger file takes that folder over 2 MiB."""

from steps import *

FILES = 40_000


def case_the_three_jobs_run():
    with Rig() as rig:
        task = shell_task("count", f"echo row >> {rig.counter}", "labels")
        rig.add_worker("w", rig.add_user(), tasks=task)
        config = rig.folders["w"] / "worker.toml"
        stop(rig), config.write_text("slots = 1\n" + config.read_text()), start(rig)
        for folder, count in ("few", 1), ("many", FILES):
            (rig.dir / folder).mkdir()
            for n in range(count):
                (rig.dir / folder / str(n)).write_text("1")
        if os.environ.get("CONTROL"):
            (rig.dir / "many/padding").write_bytes(os.urandom(3 << 20))
        for n in range(8):
            rig.cli("run", "w", "count", "labels=few", "--key", f"early{n}")
        first = rig.job("submit", "w", "count", "labels=many", "--key", "A")["job"]
        for key in "BC":
            rig.cli("submit", "w", "count", "labels=few", "--key", key)
        began = time.monotonic()
        while rig.starts()["row"] < 11:
            time.sleep(1)
            tries, waited = (
                (rig.dir / "w.err").read_text().count(f"starting job={first}"),
                time.monotonic() - began,
            )
            need(
                waited < 60 or (tries < 3 and waited < 300),
                f"{rig.starts()['row'] - 8} of 3 ran in {waited:.0f} s, and the first's start was recorded {tries} times",
            )


main(globals())
