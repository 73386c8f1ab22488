"""Bob owned `seq`, was revoked, and has returned as a plain user. The workstation limits him to one task, and he later
gets a new laptop. With CONTROL=1 he is not limited."""

from steps import *


def case_the_worker_stays_the_administrators():
    with Rig() as rig:
        fleet_with_a_hub(rig)
        alice, bob = rig.add_user(), rig.add_user("bob")
        owner = lambda: rig.job("worker", "status", "--dir", "seq")["owner"]
        edit = lambda *args: rig.cli("fleet", *args, "--wait", "60s")
        edit("status"), rig.cli("worker", "allow", "--dir", "seq", "owner", bob)
        invite(rig, "bob"), edit("status")
        edit("revoke", "bob"), invite(rig, "bob", "--replace"), edit("status")
        if not os.environ.get("CONTROL"):
            rig.cli("worker", "allow", "--dir", "seq", "owner", bob, "--task", "spend")
        need(owner() == alice, "set-up: the worker did not pass to Alice")
        invite(rig, "bob", "--replace", home="laptop"), edit("status")
        if owner() != alice:
            sys.exit(f"Bob owns the worker again; he gets its secret key: {recovers(rig, 'laptop')}")


if BASE := os.environ.get("SEALRUN_FORMAT_5"):

    class Upgrade(Rig):
        program = BASE

        def start_worker(self, name, env=None):
            command = [self.program if name == "seq" else BINARY, "worker", "run", "--dir", self.dir / name]
            self.processes[name] = subprocess.Popen(command, env=self.env("alice"), stderr=subprocess.DEVNULL)

    def case_the_last_release_ended_his_account():
        """It leaves no word of whether he owned the worker, which is Alice's when it is upgraded."""
        with Upgrade() as rig:
            fleet_with_a_hub(rig)
            alice, bob = rig.add_user(), rig.add_user("bob")
            owner = lambda: rig.job("worker", "status", "--dir", "seq")["owner"]
            edit = lambda *args: rig.cli("fleet", *args, "--wait", "60s")
            edit("status"), rig.cli("worker", "allow", "--dir", "seq", "owner", bob)
            invite(rig, "bob"), edit("status")
            edit("revoke", "bob"), invite(rig, "bob", "--replace"), edit("status")
            if not os.environ.get("CONTROL"):
                rig.cli("worker", "allow", "--dir", "seq", "owner", bob, "--task", "spend")
            invitation = rig.cli("fleet", "invite", "bob", "--replace").stdout.strip()
            edit("status")
            need(owner() == alice, "set-up: the worker did not pass to Alice")
            rig.cli("worker", "stop", "--dir", "seq"), rig.kill("seq")
            rig.program = BINARY
            rig.start_worker("seq")
            rig.cli("join", invitation, user="laptop"), edit("status")
            rig.cli("run", "seq", "spend", "tag=back", "--wait", "60s", user="laptop")
            need(owner() == alice, "Bob owns the worker again")


main(globals())
