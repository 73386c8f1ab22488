"""A new identity takes over the queue of a lost one."""

from __future__ import annotations

from pathlib import Path

from conftest import Cluster, Script

import sealrun


def test_a_replaced_identitys_job_waits_for_its_release(
    cluster: Cluster, script: Script, tmp_path: Path
) -> None:
    folder = ("--dir", cluster.worker_dir)
    lost, new = tmp_path / "lost", tmp_path / "new"
    cluster.cli("join", cluster.cli("worker", "invite", *folder, "fay"), home=lost)
    cluster.cli("worker", "pause", *folder)
    try:
        with sealrun.Client(lost) as client:
            client.submit("lab", "script", script("true"), key="K")
        cluster.cli("join", cluster.cli("worker", "invite", *folder, "fay", "--replace"), home=new)
    finally:
        cluster.cli("worker", "resume", *folder)
    with sealrun.Client(new) as client:
        assert (client.attach("lab/K").suspended, script.starts) == (True, 0)
        assert not client.release("lab/K").suspended
        assert (client.wait("lab/K").state, script.starts) == ("succeeded", 1)
