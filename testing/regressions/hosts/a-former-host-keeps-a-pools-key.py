"""A machine that is replaced as a host deletes the keys of the pools and the coordinator that it hosted."""

from standbys import *


def case_its_folder_has_none():
    with Rig() as rig:
        three_hosts(rig), works(rig, "before"), add_host(rig, "d")

        def keys():
            return [
                it for name in ("identity", "standby") for it in (rig.dir / "hub/pools").glob(f"*/{name}")
            ]

        need(len(keys()) == 4, f"a host has {keys()}")
        share(rig, "b", "c", "d")
        until(lambda: not keys(), "the former host to delete its keys", 30)
        works(rig, "after")
        share(rig, "hub", "c", "d")
        rig.kill("c"), works(rig, "back"), nothing_is_forgotten(rig)


main(globals())
