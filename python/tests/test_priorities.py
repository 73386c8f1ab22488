"""The order of one user's jobs."""

from __future__ import annotations

from pathlib import Path

import pytest
from conftest import Script

import sealrun


def test_priorities_order_the_queue(client: sealrun.Client, script: Script, tmp_path: Path) -> None:
    first = client.submit("lab", "single", script("sleep 600"), priority="urgent")
    order = tmp_path / "order"
    priorities: list[sealrun.Priority] = ["low", "normal", "urgent"]
    specs = [
        sealrun.Spec("lab", "single", script(f"echo {it} >>{order}"), priority=it)
        for it in priorities
    ]
    ids = client.submit_many(specs)
    load = client.worker("lab").load
    assert load and load.running >= 1 and load.queued >= 3
    client.cancel(first)
    assert [client.wait(job).priority for job in ids] == priorities
    assert order.read_text().split() == priorities[::-1]
    with pytest.raises(ValueError, match="low, normal or urgent"):
        client.run("lab", "single", script("true"), priority="high")  # type: ignore[arg-type]
