"""A user on a line of 2 Mbit/s fetches a finished job's result of 3 MB, which takes longer than --wait, and tries again if that fails."""

from rig import *


def case_the_end_of_wait_does_not_stop_a_download_that_moves():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli(
            "submit",
            "w",
            "spend",
            "tag=a",
            "seconds=1",
            f"bytes={5_000_000 if os.environ.get('CONTROL') else 3_000_000}",
            "--key",
            "a",
        )
        until(lambda: rig.job("status", "w/a")["state"] == "succeeded", "the job")
        line, errors = Line(rig, bytes_per_s=250_000), []
        rig.add_user(urls=line.urls)
        while len(errors) < 5 and (job := rig.job("fetch", "w/a", "--out", "out", "--wait", "5s"))["rc"]:
            errors.append(job.get("error", {}).get("code"))
        need(
            not errors,
            f"{line.sent['down']} bytes arrived at the line's full rate, and the tries ended with {errors}",
        )
        need(rig.intact("a", "out"), "the result differs")


main(globals())
