"""A notebook's wait for a keyless job times out, and the cell is run again later. Its user has never seen the job's end."""

import sealrun
from rig import *


def case_a_keyless_repeat_is_stopped_until_the_end_was_seen():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        client, seen = sealrun.Client(rig.dir / "alice"), []
        for _ in range(2):
            try:
                seen.append(client.run("w", "spend", {"tag": "a", "seconds": 2}, timeout=0.5).state)
            except (sealrun.NotYetKnown, sealrun.AlreadyOpen) as error:
                seen.append(type(error).__name__)
            if os.environ.get("CONTROL"):
                client.close()
                client = sealrun.Client(rig.dir / "alice")
            time.sleep(4)
        client.close()
        need(rig.starts()["a"] == 1, f"it ran {rig.starts()['a']} times, and its user saw only {seen}")


main(globals())
