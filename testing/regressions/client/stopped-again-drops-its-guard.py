"""`batch --again --out` is stopped by Ctrl-C, and the user repeats the command from the shell's history."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_run_with_again_that_was_cut_short_is_not_begun_again():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(urls=Line(rig, bytes_per_s=1_000_000).urls))
        sheet = rig.sheet(["worker,task,tag,seconds,bytes", "w,spend,a,1,6000000"])
        command = ["batch", sheet, "--again", "--out", "results"]
        first = rig.spawn("first", *command)
        until(rig.starts, "the start")
        time.sleep(0 if CONTROL else 3)
        first.send_signal(signal.SIGINT)
        first.wait()
        rig.cli(*command, ok=False)
        state = json.loads((rig.dir / "first.out").read_text())["state"]
        need(rig.starts() == {"a": 1}, f"the row was {state}, and the repeat ran it again")


main(globals())
