"""A reagent's key has a comma that follows no digit, as in `Smith, tube 7`. CONTROL=1: it has a dash there."""

from steps import *

KEY = "Smith- tube 7" if os.environ.get("CONTROL") else "Smith, tube 7"


def case_a_sheet_of_one_row_runs():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        done = rig.cli("batch", rig.sheet(["worker,task,key,tag", f'w,reagent,"{KEY}",a']), ok=False)
        need(rig.starts() == {"a": 1}, f"exit {done.returncode}: {done.stderr.strip()!r}")


def case_a_cancel_in_the_queue_says_it_never_will():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("submit", "w", "reagent", "tag=long", "seconds=20", "--key", "long")
        rig.cli("submit", "w", "reagent", "tag=a", "--key", KEY)
        job = rig.job("cancel", f"w/{KEY}")
        need(job["key_scope"] == "worker", f"its key_scope is {job['key_scope']}")


main(globals())
