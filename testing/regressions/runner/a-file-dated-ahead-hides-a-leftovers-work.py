"""A leftover updates a result in place when `linger` ends. Another file is dated an hour ahead, unless CONTROL=1."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_stopping_a_process_that_is_changing_the_result_is_no_success():
    with Rig() as rig:
        # As from an instrument's computer whose clock or time zone is ahead.
        (method := rig.lab / "method").write_text("x")
        os.utime(method, (time.time() + (0 if CONTROL else 3600),) * 2)
        script = f"""cp -p {method} .; printf 0000 > total
(for i in $(seq 1000 1030); do printf $i 1<> total; sleep 0.4; done; printf DONE 1<> total) &"""
        rig.add_worker("w", rig.add_user(), tasks=shell_task("count", script, more='linger = "4s"'))
        job = rig.job("run", "w", "count", "--out", "got")
        total = (rig.dir / "got/total").read_text()
        need(
            total == "DONE" or job["state"] != "succeeded",
            f"it succeeded with total={total!r}: {job.get('note')}",
        )


main(globals())
