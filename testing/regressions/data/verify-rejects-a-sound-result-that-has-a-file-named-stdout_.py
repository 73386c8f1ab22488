"""A task leaves a file `stdout_`, and also prints. CONTROL=1 calls the file `stdout.txt`."""

from steps import *

NAME = "stdout.txt" if os.environ.get("CONTROL") else "stdout_"


def case_a_proof_without_a_listing_verifies():
    with Rig() as rig:
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("copy", f"head -c 200000 /dev/urandom > {NAME}; echo done")
        )
        rig.cli("run", "w", "copy", "--key", "K")
        (rig.dir / "proof").write_text(rig.cli("proof", "w/K").stdout)
        rig.cli("fetch", "w/K", "--out", "got")
        rig.cli("verify", "proof", "got")


main(globals())
