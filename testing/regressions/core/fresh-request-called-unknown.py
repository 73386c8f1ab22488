"""A request expires during a short outage, on a worker that took a `--leave` job a week earlier."""

from rig import *
from steps import *


def case_a_request_that_expired_an_hour_ago_is_refused_and_can_be_repeated():
    with Rig(relays=1) as rig:
        env = fake_clock(rig)
        rig.add_worker("w", far_user(rig), env=env)
        folder = rig.folders["w"]

        def go_to(hours):
            set_clock(rig, f"+{hours}h")
            time.sleep(1.2)
            rig.cli("worker", "status", "--dir", folder, ok=False)

        leave = [] if os.environ.get("CONTROL") else ["--leave"]
        first = rig.cli("submit", "w", "spend", "tag=last-week", *leave).stdout.strip()
        rig.cli("wait", first)
        for hours in (1, 24, 48, 72, 96, 120, 144, 166):
            go_to(hours)
        rig.cli("run", "w", "spend", "tag=today", "--wait", "40s")

        # An outage of four hours, in which a reagent's run is asked for.
        rig.kill("relay0")
        command = ("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        pending = rig.job(*command, "--wait", "12s")
        need(pending.get("state") == "pending", f"it should be pending: {pending}")
        go_to(170)
        rig.start_relay(0)
        until(
            lambda: "leading" in rig.cli("worker", "status", "--dir", folder, ok=False).stdout, "the worker"
        )
        time.sleep(5)
        answers = [rig.job(*command, "--wait", "30s") for _ in range(3)]
        said = [(it.get("state"), it["rc"], it.get("note")) for it in answers]
        need(
            all(it.get("state") != "unknown" for it in answers) and rig.starts()["FC1"] == 1,
            f"{rig.starts()['FC1']} runs; the answers were {said}",
        )


main(globals())
