"""The home names one worker that is off for good, with its own mirror. CONTROL=1 leaves it on."""

from steps import *

CODE = """
import sealrun, sys
try:
    sealrun.Client().wait(sys.argv[1])
except sealrun.Error as error:
    print(type(error).__name__, error)
"""


def case_wait_for_an_id_that_no_job_has_ends():
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner)
        rig.add_worker("old", owner)
        job = rig.job("run", "w", "spend", "tag=a")["job"]
        typo = job[:5] + ("a" if job[5] != "a" else "b") + job[6:]
        if not os.environ.get("CONTROL"):
            rig.kill("old")
        began = time.monotonic()
        said = rig.cli("wait", typo, ok=False).stderr.strip()
        cli = f"the command ends in {time.monotonic() - began:.0f} s with {said!r}"
        try:
            done = subprocess.run(
                [sys.executable, "-c", CODE, typo],
                env=rig.env("alice"),
                capture_output=True,
                text=True,
                timeout=45,
            )
        except subprocess.TimeoutExpired:
            need(False, f"Python still waits after 45 s; {cli}")
        return f"{done.stdout.strip()} {done.stderr[-200:]}; {cli}"


main(globals())
