"""A step can take any folder that its source has delivered.

The source has 75,000 files with long names, which just fit its listing. CONTROL=1 makes that 70,000 files.
"""

from rig import *

FILES = 70_000 if os.environ.get("CONTROL") == "1" else 75_000


def case_a_folder_of_many_files():
    with Rig() as rig:
        make = shell_task("make", f'mkdir tiles; cd tiles; seq -f "%0200g" {FILES} | xargs touch')
        tasks = make + shell_task("count", 'ls "$1" | wc -l', "tiles")
        rig.add_worker("w", rig.add_user(), tasks=tasks, under=rig.small_disk(600))
        rig.cli("run", "w", "make", "--key", "A")
        job = rig.job("run", "w", "count", "tiles=sealrun://w/A/tiles", "--key", "B")
        need(
            job["stdout"] == f"{FILES}\n", f"the source succeeded, and the step {job['state']}: {job['note']}"
        )


main(globals())
