"""A keyless `run > FILE` fails on a full disk. Its user looks at `jobs`, and repeats the command. CONTROL=1: no look."""

from steps import *


def case_the_repeat_is_stopped():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("loud", f"echo a >> {rig.counter}; seq 200000"))
        for folder in rig.small_disk(1), rig.dir:
            subprocess.run(
                f"{BINARY} run w loud > {folder}/out", shell=True, env=rig.env("alice"), capture_output=True
            )
            os.environ.get("CONTROL") or rig.cli("jobs")
        need(rig.starts()["a"] == 1, f"it ran {rig.starts()['a']} times")


main(globals())
