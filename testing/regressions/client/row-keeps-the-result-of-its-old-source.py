"""A row with no key takes a file of the job with the key K. The lab frees K, and it is run afresh. CONTROL=1: the file is a local one."""

from steps import *


def case_a_row_whose_input_has_changed_is_new_work():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("cat", 'cat "$1"', "f"))
        source = "reads" if os.environ.get("CONTROL") else "sealrun://w/K/stdout"
        sheet = rig.sheet(["worker,task,f", f"w,cat,{source}"])
        for tag in "old", "new":
            (rig.dir / "reads").write_text(
                rig.job("run", "w", "reagent", f"tag={tag}", "--key", "K", "--again")["stdout"]
            )
            job = rig.job("batch", sheet)
            need(
                job["stdout"] == f"done {tag}\n",
                f"K is the {tag} run, but the row gives {job['stdout']!r}, exit {job['rc']}",
            )
            rig.cli("worker", "forget-keys", "--dir", rig.folders["w"], "owner", "K")


main(globals())
