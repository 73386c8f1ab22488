"""An edit of worker.toml is reloaded during an outage, and then taken back and reloaded again."""

from rig import *
from steps import *


def case_a_reload_that_takes_an_edit_back_is_obeyed():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=first")
        folder = rig.folders["w"]
        config = folder / "worker.toml"
        approved = config.read_text()
        outage = not os.environ.get("CONTROL")
        if outage:
            for index in range(3):
                rig.kill(f"relay{index}")
        config.write_text(approved + shell_task("mistake", f"echo mistake >> {rig.counter}"))
        # In an outage the worker obeys a reload, but cannot confirm it.
        rig.cli("worker", "reload", "--dir", folder, ok=not outage)
        time.sleep(1)
        config.write_text(approved)
        said = rig.cli("worker", "reload", "--dir", folder, ok=not outage)
        time.sleep(1)
        if outage:
            for index in range(3):
                rig.start_relay(index)
        rig.cli("run", "w", "spend", "tag=second", "--wait", "40s")
        rig.cli("run", "w", "mistake", "--wait", "20s", ok=False)
        is_rewritten = config.read_text() != approved
        need(
            not rig.starts()["mistake"] and not is_rewritten,
            f"the second reload said {(said.stdout + said.stderr).strip()[:60]!r}; the removed task ran {rig.starts()['mistake']} time(s); worker.toml was overwritten: {is_rewritten}",
        )


main(globals())
