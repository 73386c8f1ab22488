"""A left job is repeated with a default written out, which is no conflict. `--leave` says that the key is taken by other work."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_default():
    with Rig(3) as rig:
        rig.add_worker("w", rig.add_user())
        stop(rig)
        command = ["submit", "w", "reagent", "tag=a", "--key", "FC1", "--leave"]
        rig.cli(*command)
        done = rig.cli(*command, *([] if CONTROL else ["bytes=0"]), ok=False)
        need(done.returncode == 0, done.stderr.strip())


main(globals())
