"""A script that a pool's task covers is edited, a sheet is sent, and the members are reloaded as its status advises.

No row has run the old definition, so all must run the new one. CONTROL=1 reloads before the sheet is sent.
"""

from pools import *


def case_a_reload_after_the_sheet_was_sent():
    with Rig() as rig:
        script = rig.dir / "count.sh"
        script.write_text("echo old")
        names = make_pool(rig, [1, 1], shell_task("count", f". {script}", more=f'covers = ["{script}"]'))
        sheet = rig.sheet(["worker,task,key", *(f"cpu,count,K{row}" for row in range(6))])
        script.write_text("echo new")
        is_control = os.environ.get("CONTROL") == "1"
        if not is_control:
            rig.cli("batch", sheet, "--leave", "--wait", "60s")
            until(lambda: "worker reload" in (rig.job("status", "cpu/K0")["waiting"] or ""), "the advice", 60)
        for name in names:
            rig.cli("worker", "reload", "--dir", rig.dir / name)
        if is_control:
            rig.cli("run", "cpu", "count", "--wait", "60s")
        said = rig.cli("batch", sheet, "--wait", "60s", ok=False).stdout
        got = [json.loads(line).get("stdout") for line in said.splitlines()]
        need(got == ["new\n"] * 6, f"the sheet gave {got}, and {rig.job('status', 'cpu/K0')['waiting']}")


main(globals())
