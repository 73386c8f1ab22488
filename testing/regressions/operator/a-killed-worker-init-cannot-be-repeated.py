"""`worker init` is killed at each of its renames, and repeated. Needs strace."""

from rig import *


def case_the_same_command_finishes_it():
    with Rig() as rig:
        owner, kills = rig.add_user(), 0
        for step in range(1, 5):
            init = ["worker", "init", "--dir", f"w{step}", *rig.relay_flags(None), "--owner", owner]
            fault = ["strace", "-f", "-o", "/dev/null", "-e", f"inject=/^rename:signal=KILL:when={step}"]
            first = subprocess.run([*fault, BINARY, *init], env=rig.env("alice"), cwd=rig.dir)
            if first.returncode != 0:
                kills += 1
                rig.cli(*init)
            key = (rig.dir / f"w{step}/identity").read_bytes()
            need(rig.cli(*init, ok=False).returncode != 0, "a whole worker was made again")
            need((rig.dir / f"w{step}/identity").read_bytes() == key, "its key was replaced")
        need(kills >= 3, "set-up: too few kills")


main(globals())
