"""The host replaces each disk by the manual, while the worker is off."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_left_job_outlasts_disks_that_are_replaced_in_turn():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        stop(rig)
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", "--wait", "30s")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def next_disk_may_go():
            with contextlib.suppress(OSError):
                return all(
                    opener.open(url.replace("ws", "http", 1) + "/healthz/copies", timeout=1).status == 200
                    for url in rig.urls
                )

        for index in range(3 if TRIGGER else 1):
            empty_node(rig, index)
            time.sleep(3)
            with contextlib.suppress(SystemExit):
                until(next_disk_may_go, "", 40)
            if not next_disk_may_go():
                break  # Telling the host to wait is right too.
        start(rig)
        until(lambda: rig.starts()["FC1"], "the left job's start", 40)


main(globals())
