"""The user once spent the key 40. A sheet then has 39.999, 40.000 and 40.001. CONTROL=1: she spent 41."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_an_ambiguous_key_is_not_excused_by_another_keys_job():
    with Rig() as rig:
        task = shell_task("seq", f"echo run >> {rig.counter}", more="require_key = true")
        rig.add_worker("w", rig.add_user(), tasks=task)
        rig.cli("run", "w", "seq", "--key", "41" if CONTROL else "40")
        sheet = rig.sheet(["key", "39.999", "40.000", "40.001"])
        done = rig.cli("batch", sheet, "--worker", "w", "--task", "seq", ok=False)
        ran = rig.starts()["run"] - 1
        need(done.returncode != 0 or ran == 3, f"exit 0, {done.stderr.strip()!r}, but {ran} of 3 rows ran")


main(globals())
