"""A task is withdrawn with `worker reload` while the relay is down, and the worker's disk is then lost."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_task_whose_withdrawal_was_reported_as_done_stays_withdrawn():
    with Rig(relays=3) as rig:
        unsafe = shell_task("unsafe", f"echo unsafe >> {rig.counter}")
        rig.add_worker("w", rig.add_user(), tasks=unsafe)
        rig.cli("run", "w", "spend", "tag=first")
        away = () if CONTROL else range(3)
        for index in away:
            rig.kill(f"relay{index}")
        config = rig.folders["w"] / "worker.toml"
        config.write_text(config.read_text().replace(unsafe, ""))
        reload = rig.cli("worker", "reload", "--dir", rig.folders["w"], ok=False)
        time.sleep(1)
        rig.kill("w")
        time.sleep(1)
        for index in away:
            rig.start_relay(index)
        lose_the_workers_disk(rig)
        rig.cli("run", "w", "unsafe", "--wait", "15s", ok=False)
        need(
            reload.returncode != 0 or not rig.starts()["unsafe"],
            f"`worker reload` exited with 0 ({reload.stderr.strip()!r}), yet the withdrawn task ran after `worker recover`",
        )


main(globals())
