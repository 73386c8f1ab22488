"""A Python program on a line of 2 Mbit/s submits a job while two results of 2 MB come in. Run it with a Python that has the package."""

import sealrun
from rig import *


def case_results_on_their_way_do_not_delay_a_receipt():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(urls=Line(rig, bytes_per_s=250_000).urls))
        os.environ["SEALRUN_HOME"] = str(rig.dir / "alice")
        client, size = sealrun.Client(), 3_000_000 if os.environ.get("CONTROL") else 2_000_000
        collect = lambda tag: client.fetch(
            client.run("w", "spend", {"tag": tag, "bytes": size}), rig.dir / tag
        )
        threads = [threading.Thread(target=collect, args=(tag,)) for tag in ("a", "b")]
        [thread.start() for thread in threads]
        time.sleep(1.5)
        began = time.monotonic()
        client.submit("w", "spend", {"tag": "small"})
        waited = time.monotonic() - began
        [thread.join() for thread in threads]
        need(waited < 3, f"the receipt took {waited:.1f} s")
        return f"{waited:.2f} s"


main(globals())
