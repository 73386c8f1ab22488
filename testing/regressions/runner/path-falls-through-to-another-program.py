"""The first `basecall` in a task's PATH has an interpreter that may not be run, and an older one lies further on.
In the control the interpreter may be run."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_reagent_is_not_spent_on_a_shadowed_program():
    with Rig() as rig:
        interpreter = Path(shutil.copy("/bin/sh", rig.lab / "sh"))
        for version, first in ("new", interpreter), ("old", "/bin/sh"):
            (rig.lab / version).mkdir()
            (rig.lab / version / "basecall").write_text(f"#!{first}\necho {version} >> {rig.counter}\n")
            (rig.lab / version / "basecall").chmod(0o755)
        task = f'[tasks.seq]\ncommand = ["basecall"]\nrequire_key = true\nenv.PATH = "{rig.lab}/new:{rig.lab}/old"\n'
        rig.add_worker("w", rig.add_user(), tasks=task)
        rig.cli("run", "w", "seq", "--key", "FC0")
        if not CONTROL:
            interpreter.chmod(0o644)
        job = rig.job("run", "w", "seq", "--key", "FC1", "--wait", "8s")
        need(not rig.starts()["old"], f"{job['state']}, by the shadowed program: {dict(rig.starts())}")


main(globals())
