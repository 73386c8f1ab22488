"""The worker is off and one node of three is down. New homes each fetch eight results at once, by the worker's address."""

from concurrent.futures import ThreadPoolExecutor

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))
WAIT, AT_ONCE = "8s", 1 if CONTROL else 8


def case_most_mirrors_are_enough():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        for number in range(8):
            rig.cli("run", "w", "reagent", f"tag=T{number}", "bytes=110000", "--key", f"K{number}")
        time.sleep(4)
        rig.kill("w")
        rig.kill("relay1")
        time.sleep(2)
        slowest = 0
        for home in (f"new{number}" for number in range(30)):
            (rig.dir / home).mkdir(mode=0o700)
            shutil.copy2(rig.dir / "alice/identity", rig.dir / home / "identity")
            rig.add_user(home)

            def fetch(number, home=home):
                job, began = f"{rig.addresses['w']}/K{number}", time.monotonic()
                said = rig.job("fetch", job, "--out", f"{home}-{number}", "--wait", WAIT, user=home)
                return time.monotonic() - began, said.get("error", {}).get("code")

            took, errors = zip(*ThreadPoolExecutor(AT_ONCE).map(fetch, range(8)), strict=True)
            need(not any(errors), f"in {home}: {errors}")
            slowest = max(slowest, *took)
        return f"the slowest took {slowest:.1f} s"


main(globals())
