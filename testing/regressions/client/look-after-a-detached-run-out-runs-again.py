"""A keyless `run --out` is cut short before its download. Its user looks at the job, and repeats it for the files."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def repeat_after(look, *more):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        command = ["run", "w", "spend", "tag=S1", "seconds=3", "bytes=3000000", "--out", "out"]
        first = rig.job(*command, "--wait", "1s")
        need(first["rc"] == 14, "it was not cut short")
        time.sleep(5)
        if not CONTROL:
            rig.cli(look, first["job"], *more)
        need(not list(rig.dir.glob("out/data.bin")), "it is saved")
        done = rig.cli(*command, ok=False)
        need(
            rig.starts() == {"S1": 1},
            f"after `{look}` the repeat exited {done.returncode}: {dict(rig.starts())}",
        )


def case_status_completes_no_download():
    repeat_after("status")


def case_logs_do_not_even_say_that_it_has_ended():
    repeat_after("logs", "--tail", "1")


main(globals())
