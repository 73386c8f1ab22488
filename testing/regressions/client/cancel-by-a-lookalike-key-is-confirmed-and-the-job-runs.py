"""A reagent is queued under `0099`. Its user cancels `w/99`, as a spreadsheet shows the key."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_job_that_cannot_start_does_not():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        rig.cli("submit", "w", "reagent", "tag=S1", "--key", "0099")
        done = rig.cli("cancel", "w/0099" if CONTROL else "w/99", ok=False)
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        time.sleep(3)
        is_warned = done.returncode != 11 or "0099" in done.stderr or "zeros" in done.stderr
        need(is_warned or not rig.starts(), f"it ran, after exit 11 and {done.stderr.strip()!r}")


main(globals())
