"""One host loses its disk, and the others reboot before it has been filled. All three are then on, but only a person's word lets them go on.
Nothing may be lost by that wait."""

from standbys import *


def case_the_word_ends_the_wait():
    with Rig(relays=3) as rig:
        three_hosts(rig), works(rig, "before")
        sheet = rig.sheet(["worker,task,key,tag,seconds", *(f"cpu,spend,P-{n},P-{n},2" for n in range(12))])
        rig.cli("batch", sheet, "--leave", "--wait", "60s")
        for name in HOSTS:
            rig.kill(name)
        shutil.rmtree(rig.dir / "hub")
        rig.cli("worker", "recover", "--dir", rig.dir / "hub", "hub")
        for name in HOSTS:
            start_after_a_reboot(rig, name)
        rig.cli("run", "ws0", "reagent", "tag=FC-after", "--key", "FC-after", "--wait", "20s", ok=False)
        need("FC-after" not in rig.starts(), "mirrors that may have been restored counted")
        need("mirror vouch" in rig.cli("fleet", "coordinator", ok=False).stderr, "no advice was given")
        for name in HOSTS[1:]:
            rig.cli("mirror", "vouch", "--dir", rig.dir / name / "pools/mirror")
        works(rig, "after"), await_ready(rig)
        rig.cli("batch", sheet, "--wait", "60s")
        nothing_is_forgotten(rig)


main(globals())
