"""A run ends while its worker is off. That comes back under another parent, from a backup that is older than its run
folder, or from its mirrors. CONTROL=1 keeps the parent."""

from steps import *


def attempt(is_recovered, is_original_deleted):
    with Rig() as rig:
        old, go = rig.dir / "old/w", rig.lab / "go"
        new = rig.dir / ("old/v" if os.environ.get("CONTROL") else "new/w")
        init = ["worker", "init", "--dir", old, *rig.relay_flags(None), "--owner", rig.add_user()]
        address = rig.cli(*init).stdout.strip()
        script = f"echo began >> {rig.counter}; until [ -e {go} ]; do sleep 0.1; done; seq 99999 > reads"
        with open(old / "worker.toml", "a") as config:
            config.write(shell_task("seq", script, more="require_key = true"))
        shutil.copytree(old, rig.dir / "backup")
        rig.folders["w"] = old
        start(rig), rig.cli("add", "w", address), rig.cli("submit", "w", "seq", "--key", "FC1")
        until(lambda: rig.starts()["began"], "the start")
        stop(rig), go.touch()
        rig.cli("worker", "stop", "--wait", "--dir", old, ok=False)
        if is_original_deleted:
            shutil.rmtree(old)
        if is_recovered:
            rig.cli("worker", "recover", "--dir", new, address)
        else:
            shutil.copytree(rig.dir / "backup", new)
        rig.folders["w"] = new
        start(rig)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "60s")
        need(job["state"] == "succeeded", f"it is {job['state']}: {job['note']}")
        need(len((rig.dir / "got/reads").read_text().split()) == 99999, "its output is cut")
        stop(rig), start(rig)
        need(job["job"][:12] not in rig.cli("worker", "kept", "--dir", new).stdout, "it was brought again")


def case_a_backup():
    attempt(is_recovered=False, is_original_deleted=True)


def case_a_backup_whose_original_is_still_there():
    attempt(is_recovered=False, is_original_deleted=False)


def case_a_recovery():
    attempt(is_recovered=True, is_original_deleted=True)


main(globals())
