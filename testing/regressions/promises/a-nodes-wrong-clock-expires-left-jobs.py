"""The relay's clock is wrong while a worker starts. The worker's and the user's are right."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_left_job_outlasts_a_wrong_clock_on_the_relay():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        time.sleep(2)
        stop(rig)
        rig.cli("submit", "w", "reagent", "tag=left", "--key", "FC1", "--leave", "--wait", "20s")
        env, set_clock = wall_clock(rig, "+0" if CONTROL else "+30d")
        rig.kill("relay0")
        rig.spawn(
            "relay0", "relay", "--listen", f"127.0.0.1:{rig.ports[0]}", "--dir", rig.dir / "relay0", env=env
        )
        time.sleep(2)
        start(rig)
        job = rig.job("wait", "w/FC1", "--wait", "20s")
        set_clock("+0")
        time.sleep(5)
        stop(rig)
        start(rig)
        offset = json.loads(rig.cli("worker", "status", "--dir", rig.folders["w"], "--json").stdout)[
            "clock_offset_ms"
        ]
        need(
            rig.starts()["left"] == 1,
            f"left seconds ago for 7 days, it is {job['state']} ({job['reason']}); with every clock right again, worker time is {offset / 864e5:.0f} days ahead",
        )


main(globals())
