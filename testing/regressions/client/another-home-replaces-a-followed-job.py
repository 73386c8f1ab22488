"""`--replace` finds its key's job open, and follows it. That job fails, and another home of the same identity repeats the command.
With CONTROL=1 the same home repeats it."""

from steps import *

ANALYSIS = ("w", "spend", "tag=A", "exit=3", "--key", "A")
HOME = "alice" if os.environ.get("CONTROL") else "laptop"


def repeat_after(rig, meanwhile, env=None):
    rig.add_worker("w", rig.add_user(), env=env), second_machine(rig)
    rig.cli("worker", "pause", "--dir", rig.folders["w"])
    first = rig.job("submit", *ANALYSIS)["job"]
    need(rig.job("submit", *ANALYSIS, "--replace")["job"] == first, "set-up: it did not follow the job")
    rig.cli("worker", "resume", "--dir", rig.folders["w"])
    need(rig.job("wait", first)["state"] == "failed", "set-up: the job did not fail")
    meanwhile(rig)
    repeat = rig.job("run", *ANALYSIS, "--replace", user=HOME)
    need(rig.starts()["A"] == 1, f"A started {rig.starts()['A']} times")
    need(repeat.get("job") == first, f"the repeat gave {repeat}")
    rig.job("run", *ANALYSIS, f"--replace={first}", user=HOME)
    need(rig.starts()["A"] == 2, "the job was not replaced by its ID")


def case_after_a_crash():
    with Rig() as rig:
        repeat_after(rig, lambda rig: (rig.kill("w"), start(rig)))


def case_after_the_job_has_expired():
    def expire(rig):
        pass_days(rig, 10)
        need(rig.job("status", "w/A", user="laptop").get("expired"), "set-up: the job is still kept")

    with Rig() as rig:
        repeat_after(rig, expire, fake_clock(rig))


main(globals())
