"""`resume` learns of the end of a job that it does not show, which lifts the stop on a keyless repeat."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_keyless_repeat_is_stopped_until_the_end_was_seen():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        command = ["run", "w", "spend", "tag=a", "seconds=2"]
        first = rig.job(*command, "--wait", "1s")
        need(first["rc"] == 14, "the first wait was to end early")
        stop(rig)
        other = rig.job("submit", "w", "spend", "tag=b", "seconds=1", "--wait", "1s")
        time.sleep(2)
        start(rig)
        time.sleep(1)
        shown = rig.cli("wait", other["job"]) if CONTROL else rig.cli("resume")
        if first["job"][:12] in shown.stdout + shown.stderr:
            return "its end was shown"
        rig.cli(*command, ok=False)
        need(rig.starts()["a"] == 1, f"it ran {rig.starts()['a']} times, and no command had shown its end")


main(globals())
