"""A sheet whose rows are saved in their own input folders is refused, or can be repeated.

CONTROL=1 saves beside the inputs.
"""

from rig import *

OUT = "results" if os.environ.get("CONTROL") == "1" else "samples"


def case_the_key_is_the_name_of_the_input_folder():
    with Rig() as rig:
        script = f'cat "$1/name" >> {rig.counter}; echo fine > "$SEALRUN_OUT/report"'
        rig.add_worker("w", rig.add_user(), tasks=shell_task("use", script, "data"))
        (sample := rig.dir / "samples/S1").mkdir(parents=True)
        (sample / "name").write_text("S1\n")
        command = ["batch", rig.sheet(["worker,task,key,data", "w,use,S1,samples/S1"]), "--out", OUT]
        if "inside the input" in rig.cli(*command, ok=False).stderr:
            return need(not rig.starts(), "it was refused, and ran")
        done = rig.cli(*command, ok=False)
        need(done.returncode == 0, f"the repeat exited {done.returncode}: {done.stderr!r}")
        need(rig.starts() == {"S1": 1}, f"{dict(rig.starts())}")


main(globals())
