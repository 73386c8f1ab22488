"""A half-done upgrade: the program is replaced, the relay's only node still runs 0.2.0, and the host revokes a token."""

import rig as module
from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
if "SEALRUN_020" not in os.environ:
    print("set SEALRUN_020 to the program of release 0.2.0")
    sys.exit(77)
NEW, OLD = module.BINARY, Path(os.environ["SEALRUN_020"]).resolve()


def case_a_revocation_that_succeeds_shuts_the_token_out():
    module.BINARY = OLD
    with Rig(relays=1) as rig:
        node = ["--dir", rig.dir / "relay0"]
        rig.ca_flags = ["--token", rig.cli("relay", "token", "create", *node, "lab").stdout.strip()]
        time.sleep(1)
        rig.add_worker("w", rig.add_user())
        module.BINARY = OLD if CONTROL else NEW
        revoke = rig.cli("relay", "token", "revoke", *node, "lab", ok=False)
        module.BINARY = OLD
        time.sleep(3)
        rig.cli("run", "w", "spend", "tag=late", "--wait", "8s", ok=False)
        need(
            revoke.returncode != 0 or not rig.starts()["late"],
            "`token revoke` exited with 0, and the token still works",
        )


main(globals())
