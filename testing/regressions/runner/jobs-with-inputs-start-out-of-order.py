"""One user's short jobs, of which every other has a small input, on a worker with one slot."""

import re

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_users_jobs_start_in_the_order_of_acceptance():
    with Rig() as rig:
        note = f"echo $SEALRUN_KEY >> {rig.counter}"
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task("load", note, *[] if CONTROL else ["plate"]) + shell_task("measure", note),
        )
        rig.kill("w")
        config = rig.folders["w"] / "worker.toml"
        head, tasks = config.read_text().split("\n[tasks.spend]", 1)
        config.write_text("slots = 1\n" + re.sub(r"(?m)^slots *=.*", "", head) + "\n[tasks.spend]" + tasks)
        rig.start_worker("w")
        rig.cli("run", "w", "measure", "--wait", "30s")
        rig.counter.write_text("")
        (rig.dir / "plate.csv").write_text("A1,1\n" * 200)
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        keys = [f"J{number}" for number in range(60)]
        for number, key in enumerate(keys):
            # Each has its receipt before the next is sent.
            rig.cli(
                "submit",
                "w",
                *(["measure"] if number % 2 else ["load"] if CONTROL else ["load", "plate=plate.csv"]),
                "--key",
                key,
            )
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        until(lambda: len(rig.starts()) == len(keys), "all jobs", 60)
        order = rig.counter.read_text().split()
        need(
            order == keys,
            f"{sum(a != b for a, b in zip(order, keys, strict=False))} of 60 ran out of place: {' '.join(order[:24])} ...",
        )


main(globals())
