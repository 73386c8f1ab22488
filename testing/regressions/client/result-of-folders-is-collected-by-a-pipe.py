"""A large keyed result has only folders in it. `run` without --out saves nothing. CONTROL=1: it has one file too."""

from steps import *


def case_a_pipe_does_not_collect_a_large_result():
    with Rig() as rig:
        script = "mkdir $(seq -f 'folder-with-a-long-name-%g' 6000)" + "; touch f" * bool(
            os.environ.get("CONTROL")
        )
        rig.add_worker("w", rig.add_user(), tasks=shell_task("dirs", script), env=fake_clock(rig))
        rig.cli("run", "w", "dirs", "--key", "D")
        time.sleep(2)
        pass_days(rig, 9)
        done = rig.cli("fetch", "w/D", "--out", "d", "--wait", "15s", ok=False)
        need(done.returncode == 0, f"it was never saved, and now: {done.stderr.strip()[-150:]!r}")


main(globals())
