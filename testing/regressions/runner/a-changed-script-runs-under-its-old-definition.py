"""A task covers its script, which is then edited. No job may run the new script under the old `definition`.

CONTROL=1 saves the script again with the same text.
"""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_an_edit_waits_for_a_reload():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        script, config = rig.dir / "count.sh", rig.folders["w"] / "worker.toml"
        script.write_text("echo old")
        config.write_text(
            config.read_text() + shell_task("count", f". {script}", more=f'covers = ["{script}"]')
        )
        rig.cli("worker", "reload", "--dir", rig.folders["w"])
        first = rig.job("run", "w", "count", "--key", "A", "--wait", "60s")
        need(first["stdout"] == "old\n", first)

        script.write_text("echo old" if CONTROL else "echo new")
        rig.cli("submit", "w", "count", "--key", "B", "--wait", "60s")
        if not CONTROL:
            until(lambda: "worker reload" in (rig.job("status", "w/B")["waiting"] or ""), "the reason", 60)
            rig.cli("worker", "reload", "--dir", rig.folders["w"])
        second = rig.job("run", "w", "count", "--key", "B", "--wait", "60s")
        need(second["stdout"] == ("old\n" if CONTROL else "new\n"), second)
        need((second["definition"] == first["definition"]) == CONTROL, f"{first}, and then {second}")


main(globals())
