"""`run --out` is stopped at three quarters of its download, and repeated. CONTROL=1 stops it with SIGKILL in place of Ctrl-C."""

from steps import *

SIZE = 200_000_000


def case_a_download_that_is_stopped_while_the_result_is_mirrored_resumes():
    with Rig() as rig:
        uplink, line = Line(rig, bytes_per_s=10e6), Line(rig)
        rig.add_worker("w", rig.add_user(urls=line.urls), urls=uplink.urls)
        command = ("run", "w", "reagent", "tag=run", f"bytes={SIZE}", "--key", "K", "--out", "out")
        first = rig.spawn("run", *command)
        until(lambda: line.sent["down"] > SIZE * 0.75, "three quarters of the download", 80)
        first.send_signal(signal.SIGKILL if os.environ.get("CONTROL") == "1" else signal.SIGINT)
        first.wait()
        before = line.sent["down"]
        rig.job(*command)
        need(rig.intact("run", "out"), "the result is not whole")
        need(
            line.sent["down"] < SIZE * 1.25,
            f"{before // 10**6} MB of 200 had come, and the repeat fetched {(line.sent['down'] - before) // 10**6} MB more",
        )


if __name__ == "__main__":
    main(globals())
