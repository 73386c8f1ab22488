"""The owner tries settings without `require_key`, stops the worker, and puts the saved worker.toml back with `mv`. The key's
mode is then set again, or a backup links the folder's files. Nothing is restored. CONTROL=1 leaves the key alone."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
LOOSE, STRICT = 'max_output = "3GiB"', 'max_output = "3GiB"\nrequire_key = true'


def put_back(touch):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        shell = lambda command: subprocess.run(command, shell=True, cwd=rig.folders["w"], check=True)
        rig.cli("run", "w", "spend", "tag=warm"), rig.add_colleague("bob")
        change_tasks(rig, LOOSE, STRICT)
        shell("cp worker.toml ../saved.toml")
        change_tasks(rig, STRICT, LOOSE), stop(rig)
        shell("mv ../saved.toml worker.toml")
        CONTROL or shell(touch)
        rig.cli("worker", "check", "--dir", rig.folders["w"])
        start(rig)
        for user in ("alice", "bob"):
            rig.job("run", "w", "spend", "tag=FC1", "--key", "FC1", "--wait", "60s", user=user)
        said = [it for it in (rig.dir / "w.err").read_text().splitlines() if "WARN" in it]
        need(rig.starts()["FC1"] == 1, f"FC1 ran {rig.starts()['FC1']} times; {said}")


def case_chmod():
    put_back("chmod 600 identity")


def case_linked_backup():
    put_back("cp -al . ../backup")


main(globals())
