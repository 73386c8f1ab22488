"""Two rows give one key, which has a lower-case letter, to a plain task and to one that needs a key."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_sheet_with_one_key_for_different_work_sends_nothing():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        key = "RUN7-S1" if CONTROL else "run7-S1"
        sheet = rig.sheet(["worker,task,key,tag", f"w,spend,{key},qc", f"w,reagent,{key},sequence"])
        checked, done = rig.cli("batch", sheet, "--check", ok=False), rig.cli("batch", sheet, ok=False)
        states = sorted((job["task"], job["state"]) for job in map(json.loads, done.stdout.splitlines()))
        need(
            checked.returncode == 1 and not rig.starts(),
            f"--check said {checked.stderr.strip()!r}, and the run gave {states}",
        )


main(globals())
