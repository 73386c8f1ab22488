"""The host retires two of a worker's nodes while a user is leaving a large input on them."""

from chores import *


def leave_during(chore):
    with site(spare_nodes=2) as rig:
        rig.add_worker("v", rig.cli("address").stdout.strip(), tasks=shell_task("size", 'wc -c < "$1"', "f"))
        rig.cli("tasks", "v"), rig.off("v")
        (rig.dir / "reads").write_bytes(os.urandom(20_000_000))
        quota = ("relay", "token", "quota", "--dir", rig.dir / "relay2", "ox", "--rate")
        rig.cli(*quota, "512KiB")
        user = rig.spawn("user", "submit", "v", "size", "f=reads", "--key", "left", "--leave")
        until(lambda: any(rig.dir.glob("relay*/mirror/blobs/*/*.part")), "the upload")
        user.send_signal(signal.SIGSTOP)
        add_node(rig), add_node(rig), chore(rig, 0), chore(rig, 1)
        rig.cli(*quota, "1GiB"), user.send_signal(signal.SIGCONT)
        until(lambda: user.poll() is not None, "the command", 120)
        need(user.returncode == 0, (rig.dir / "user.err").read_text())
        shutil.rmtree(rig.dir / "alice" / "spool")
        rig.start_worker("v")
        done = rig.job("wait", "v/left", "--wait", "60s")
        need(done.get("stdout") == "20000000\n", f"the left job did not run: {done}")


def case_the_nodes_are_drained():
    leave_during(drain)


def case_the_nodes_are_gone():
    leave_during(retire)


main(globals())
