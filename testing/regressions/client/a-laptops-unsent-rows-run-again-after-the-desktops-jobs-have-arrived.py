"""The desktop runs a sheet without keys. The laptop tries it with no relay, and makes no request for its later rows.
The home is synchronised, and the desktop runs the laptop's sheet. With CONTROL=1 the laptop did not try."""

from steps import *
from synchronised import CONTROL, rsync


def rows_with_one_request_run_once(laptops_rows):
    with Rig() as rig:
        home, laptop = rig.dir / "alice", rig.dir / "laptop"
        task = shell_task("align", f'basename "$1" >> {rig.counter}', "reads")
        rig.add_worker("w", rig.add_user(), tasks=task)
        for name in ("S0", "S1", "S2", "S3"):
            (rig.dir / name).write_bytes(os.urandom(3 << 20))

        def sheet_of(names):
            return rig.sheet(["worker,task,reads", *(f"w,align,{it}" for it in names)])

        rsync(home, laptop), rig.cli("batch", sheet_of(["S1", "S2", "S3"])), rig.kill("relay0")
        sheet = sheet_of(laptops_rows)
        if not CONTROL:
            said = rig.cli("batch", sheet, "--wait", "2s", user="laptop", ok=False).stdout
            need(said.count('"unsent"') >= 2, "set-up: the laptop made requests for the later rows")
        rig.start_relay(0), rsync(home, laptop), rsync(laptop, home)
        rig.cli("batch", sheet, "--wait", "60s", ok=False)
        rig.cli("batch", sheet, "--resume"), rig.cli("batch", sheet)
        need(rig.starts()["S2"] == rig.starts()["S3"] == 1, f"rows ran twice: {rig.starts()}")


def case_the_same_sheet():
    rows_with_one_request_run_once(["S1", "S2", "S3"])


def case_a_corrected_sheet():
    rows_with_one_request_run_once(["S0", "S2", "S3"])


main(globals())
