"""The account's sealrun home is made after the worker's start, and a `hide` folder is replaced by a new one."""

import re

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_task_cannot_read_the_home_or_a_hidden_folder():
    with Rig() as rig:
        home, secrets = rig.dir / "account", rig.lab / "secrets"
        secrets.mkdir()
        (secrets / "token").write_text("old")
        script = f"cat {home}/identity > /dev/null && echo read-identity; cat {secrets}/token && echo ' read-token'; echo x > {secrets}/planted && echo wrote; true"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("look", script))
        rig.kill("w")
        config = rig.folders["w"] / "worker.toml"
        config.write_text(f'hide = ["{secrets}"]\n' + re.sub(r"(?m)^hide *=.*", "", config.read_text()))

        def set_up():
            rig.add_user("account")
            (rig.lab / "new").mkdir()
            (rig.lab / "new/token").write_text("new")
            secrets.rename(rig.lab / "old")
            (rig.lab / "new").rename(secrets)

        if CONTROL:
            set_up()
        rig.start_worker("w", env={"SEALRUN_HOME": str(home)})
        rig.cli("run", "w", "spend", "tag=first", "--wait", "30s")
        time.sleep(2)
        if not CONTROL:
            set_up()
        time.sleep(5)
        job = rig.job("run", "w", "look")
        need(job["state"] == "succeeded", f"{job}")
        need(not job.get("stdout"), f"the task got past the sandbox: {job.get('stdout')!r}")


main(globals())
