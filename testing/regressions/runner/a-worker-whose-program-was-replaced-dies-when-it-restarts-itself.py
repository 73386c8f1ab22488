"""A new program is installed under a running worker, whose run folder is then deleted. CONTROL=1 installs none."""

import rig as harness
from steps import *


def case_it_goes_on_serving():
    with Rig() as rig:
        harness.BINARY = Path(shutil.copy(BINARY, rig.lab / "sealrun"))
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        if not os.environ.get("CONTROL"):
            Path(shutil.copy(BINARY, rig.lab / "next")).rename(harness.BINARY)
        until(lambda: not list(rig.dir.glob("w.jobs/work/*/*")), "an empty slot")
        shutil.rmtree(rig.dir / "w.jobs")
        with contextlib.suppress(subprocess.TimeoutExpired):
            rig.processes["w"].wait(10)
        need(rig.processes["w"].poll() is None, (rig.dir / "w.err").read_text().splitlines()[-1])


main(globals())
