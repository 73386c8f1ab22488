"""A worker whose worker.toml includes a file is recovered."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_recover_succeeds_although_included_files_do_not_come_back():
    with Rig(relays=3) as rig:
        address = rig.add_worker("w", rig.add_user())
        folder = rig.folders["w"]
        if not CONTROL:
            (folder / "shared.toml").write_text(shell_task("hello", "echo hello"))
            (folder / "worker.toml").write_text(
                'include = ["shared.toml"]\n' + (folder / "worker.toml").read_text()
            )
            rig.cli("worker", "reload", "--dir", folder)
        rig.cli("run", "w", "spend", "tag=first")
        rig.kill("w")
        done = rig.cli("worker", "recover", "--dir", rig.dir / "new", "w", ok=False)
        need(
            done.returncode == 0 and address in done.stdout,
            f"`worker recover` exited with {done.returncode}: {done.stderr.strip().splitlines()[-1][:40]!r}",
        )


main(globals())
