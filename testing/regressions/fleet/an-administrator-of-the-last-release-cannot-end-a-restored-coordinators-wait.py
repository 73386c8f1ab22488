"""An administrator whose laptop has the previous release can end the wait of a coordinator that has the new one.
`hub` is restored while the only node loses its disk. CONTROL=1 gives her the new release too."""

from sites import *

LAPTOP = BINARY if os.environ.get("CONTROL") == "1" else os.environ.get("SEALRUN_FORMAT_5") or sys.exit(77)


def start_hub(rig):
    rig.start_worker("hub")
    until(lambda: "leading" in rig.cli("worker", "status", "--dir", "hub", ok=False).stdout, "hub", 90)


class Mixed(Rig):
    def cli(self, *args, user="alice", ok=True):
        if user != "alice" or args[0] == "worker":
            return super().cli(*args, user=user, ok=ok)
        done = subprocess.run([LAPTOP, *args], env=self.env(user), capture_output=True, text=True)
        need(not ok or done.returncode == 0, f"set-up: {done.stderr}")
        return done


def administer(rig, *args):
    return rig.cli("fleet", *args, ok=False)


def case_she_follows_the_advice_and_then_recovers():
    with Mixed() as rig:
        fleet_with_a_hub(rig), invite(rig, "bob")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", "--wait", "60s")
        rig.kill("hub"), subprocess.run(["cp", "-a", "hub", "backup"], cwd=rig.dir, check=True)
        start_hub(rig)
        rig.cli("run", "seq", "reagent", "tag=later", "--key", "later", "--wait", "60s")
        rig.kill("hub"), shutil.rmtree(rig.dir / "hub"), (rig.dir / "backup").rename(rig.dir / "hub")
        empty_node(rig, 0), start_hub(rig)
        run_new_work(rig, "seq", 90, user="bob")
        end_pauses(rig, "hub"), end_pauses(rig, "seq")

        need(administer(rig, "status").returncode == 0, "set-up: `fleet status` fails")
        administer(rig, "coordinator", "--without", "admin")
        administer(rig, "coordinator", "hub", "--recover"), administer(rig, "status")
        said = administer(rig, "coordinator", "--wait", "60s")
        need(said.returncode == 0, f"a minute later, {said.stdout.strip()}{said.stderr.strip()}")
        rig.cli("run", "seq", *FC1, user="bob")


main(globals())
