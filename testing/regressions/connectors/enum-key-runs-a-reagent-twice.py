"""A key that is a text enum is sent as its member's name, so the same key as plain text runs again."""

import enum

import sealrun
from rig import *


class FlowCell(str, enum.Enum):  # noqa: UP042, since a StrEnum prints as its value.
    FIRST = "FC8812"


def case_a_key_that_equals_a_text_is_that_key():
    key = "FC8812" if os.environ.get("CONTROL") else FlowCell.FIRST
    assert isinstance(key, str) and key == "FC8812"
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        sent = None
        # Refusing such a key would be right too.
        with (
            sealrun.Client(rig.dir / "alice") as client,
            contextlib.suppress(TypeError, ValueError, sealrun.Error),
        ):
            sent = client.run("w", "reagent", {"tag": key}, key=key, timeout=30).key
        rig.cli("run", "w", "reagent", "tag=FC8812", "--key", "FC8812")
        runs = rig.starts()["FC8812"]
        need(runs == 1, f"the reagent ran {runs} times: Python sent the key as {sent!r}")


main(globals())
