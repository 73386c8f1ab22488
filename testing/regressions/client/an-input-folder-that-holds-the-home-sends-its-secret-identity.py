"""A scientist sends the folder `project`, in which her home lies. With CONTROL=1 the home lies beside it."""

from rig import *


def case_the_identity_stays_on_her_machine():
    with Rig() as rig:
        tasks = shell_task("archive", 'cp -r "$1" copy', "data")
        rig.add_worker("w", rig.add_user(), tasks=tasks), rig.add_colleague("bob")
        (rig.dir / "project").mkdir(), (rig.dir / "project/reads").write_text("ACGT")
        home = "home" if os.environ.get("CONTROL") else "project/.sealrun"
        secret = ((rig.dir / "alice").rename(rig.dir / home) / "identity").read_bytes()
        command = "run", "w", "archive", "data=project", "--key", "P1", "--reader", "bob", "--wait", "30s"
        # The client's own writes can make it say that an input has changed, and advise another try.
        for _ in range(10):
            job = rig.job(*command, user=home)
            if job.get("error", {}).get("code") != "input_changed":
                break
        if job["rc"] == 0:
            rig.cli("jobs", "--worker", "w", "--shared", user="bob")
            rig.cli("fetch", job["job"], "--out", "got", user="bob")
            files = [it for it in (rig.dir / "got").rglob("*") if it.is_file()]
            need(all(it.read_bytes() != secret for it in files), "Bob has her secret identity")
            repeat = rig.job(*command, user=home)
            need(repeat["rc"] == 0, f"the same command's repeat exits with {repeat['rc']}")


main(globals())
