"""The relay is away while a sheet's large results are to be saved."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_wait_ends_a_batch_whose_downloads_stand_still():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        size = 200_000 if CONTROL else 34_000_000
        sheet = rig.sheet(
            ["worker,task,key,tag,bytes"] + [f"w,spend,K{row},t{row},{size}" for row in range(8)]
        )
        rig.cli("batch", sheet)
        rig.kill("relay0")
        began = time.monotonic()
        done = rig.cli("batch", sheet, "--out", "results", "--wait", "1s", ok=False)
        took = time.monotonic() - began
        need(
            took < 18, f"--wait 1s took {took:.0f} s for 8 rows, none of which moved; exit {done.returncode}"
        )
        return f"{took:.0f} s"


main(globals())
