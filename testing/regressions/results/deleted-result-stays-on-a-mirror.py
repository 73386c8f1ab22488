"""A worker's only large result is deleted while one holder is away. CONTROL=1 leaves the worker's nightly restarts out."""

from steps import *


def copies(rig):
    return [
        index
        for index in range(3)
        if any(path.stat().st_size > 2e6 for path in (rig.dir / f"relay{index}/mirror/blobs").rglob("*"))
    ]


def case_a_mirror_that_was_away_erases_a_deleted_result():
    with Rig(relays=3) as rig:
        env = fake_clock(rig)
        rig.add_worker("w", rig.add_user(), env=env)
        rig.job("run", "w", "reagent", "tag=run", "bytes=3000000", "--key", "K")
        away = copies(rig)[0]
        rig.kill(f"relay{away}")
        rig.cli("delete", "w/K")
        for day in range(4):
            time.sleep(2)
            if os.environ.get("CONTROL") != "1":
                stop(rig)
                set_clock(rig, f"+{day * 24}h")
                rig.start_worker("w", env)
            if day == 0:
                rig.start_relay(away)
            for hour in (0, 10, 20):
                set_clock(rig, f"+{day * 24 + hour}h")
                until(
                    lambda: (
                        "leading" in rig.cli("worker", "status", "--dir", rig.folders["w"], ok=False).stdout
                    ),
                    "the worker",
                )
                time.sleep(2)
        need(
            not copies(rig),
            f"four days after `delete`, with the worker and all mirrors up, mirror {copies(rig)} still has the result",
        )


if __name__ == "__main__":
    main(globals())
