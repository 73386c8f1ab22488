"""A lost mirror is replaced, and the worker is retired at once. Its folder goes, and then one of its three mirrors.

The other two must give `worker recover` its keys. CONTROL=1 waits for the move before `retire`.
"""

from mirrors import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_new_mirror_has_a_copy():
    with Rig() as rig:
        lost, *own = (mirror(rig, f"m{number}") for number in range(4))
        address = rig.add_worker("w", rig.add_user())
        use(rig, [lost, *own[:2]])
        rig.cli("run", "w", "reagent", "tag=a", "--key", "a")
        rig.kill("m0")
        rig.cli("worker", "mirrors", "--dir", "w", *(word for it in own for word in ("--use", it)))
        if CONTROL:
            use(rig, own)
        rig.cli("worker", "retire", "--dir", "w")
        shutil.rmtree(rig.dir / "w"), rig.kill("m1")
        flags = (word for it in own for word in ("--mirror", it))
        recover = rig.spawn("recover", "worker", "recover", "--dir", "w", address, *flags)
        has_keys = (rig.dir / "w/identity").exists
        until(lambda: has_keys() or recover.poll() is not None, "the keys", 90)
        need(has_keys(), (rig.dir / "recover.err").read_text().strip()[-200:])


main(globals())
