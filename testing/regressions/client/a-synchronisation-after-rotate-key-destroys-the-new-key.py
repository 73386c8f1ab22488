"""The other machine's old `identity` replaces the new one, of which the home has no second copy. With
CONTROL=1 the laptop's file is the older one, and `rsync` has `-u`."""

from steps import *
from synchronised import CONTROL, rsync


def run_a_reagent(rig):
    rig.add_worker("w", rig.add_user(urls=Line(rig, rtt_s=0.3).urls))
    os.utime(rig.dir / "alice/identity", (time.time() - 60,) * 2)
    rig.cli("run", "w", "reagent", "tag=FC1", "bytes=300000", "--key", "FC1")


def need_the_result(rig):
    asked = [rig.cli("jobs", "--everywhere", user=home, ok=False) for home in ("alice", "laptop")]
    need(any("FC1" in it.stdout for it in asked), "the worker knows neither machine's key")
    rig.cli("fetch", "w/FC1", "--out", "FC1", "--wait", "60s")


def case_a_laptop_is_set_up_while_a_rotation_is_cut_short():
    with Rig() as rig:
        run_a_reagent(rig)
        home, laptop = rig.dir / "alice", rig.dir / "laptop"
        rig.spawn("rotation", "rotate-key")
        until((home / "identity.next").exists, "the rotation to begin")
        rig.kill("rotation")
        expect_set_up((home / "identity.next").exists(), "the rotation was not cut short")
        until(lambda: time.time() > (home / "identity.next").stat().st_mtime + 1.1, "the next second")
        laptop.mkdir(mode=0o700)
        subprocess.run(["cp", *["-p"] * CONTROL, home / "identity", laptop], check=True)
        rig.add_user("laptop"), rig.cli("rotate-key")
        rsync(home, laptop), rsync(laptop, home)
        need_the_result(rig)


def case_plain_rsync_fetches_the_laptops_files_first():
    with Rig() as rig:
        run_a_reagent(rig)
        home, laptop = rig.dir / "alice", rig.dir / "laptop"
        rsync(home, laptop), rig.cli("rotate-key")
        for source, target in ((laptop, home), (home, laptop)):
            subprocess.run(["rsync", "-au" if CONTROL else "-a", f"{source}/", target], check=True)
        need_the_result(rig)


main(globals())
