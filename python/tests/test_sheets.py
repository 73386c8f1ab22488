import shutil
from pathlib import Path

import pytest
from conftest import Script

import sealrun
from sealrun import Spec


def test_a_restored_home_repeats_no_row(home: Path, script: Script, tmp_path: Path) -> None:
    shutil.copytree(home, tmp_path / "backup")
    a, b, c = (Spec("lab", "script", script(f"echo {it}")) for it in "abc")
    with sealrun.Client(home) as client:
        first = client.batch([a, b, b])
        assert client.batch([a, b, b]) == first
    with sealrun.Client(tmp_path / "backup") as client:
        with pytest.raises(sealrun.Error, match="have been run before") as stopped:
            client.batch([c, b, b])
        assert stopped.value.code == "bad_sheet"
        assert [client.wait(it).job for it in client.batch([a, b, b])] == first
        assert script.starts == 3
        assert [client.wait(it).job for it in client.batch([c, b, b], resume=True)][1:] == first[1:]
        assert script.starts == 4
        for starts in (7, 10):
            client.batch([c, b, b], again=True)
            assert script.starts == starts


def test_repair_refills_a_restored_home(home: Path, script: Script, tmp_path: Path) -> None:
    shutil.copytree(home, tmp_path / "backup")
    with sealrun.Client(home) as client:
        job = client.run("lab", "script", script("echo kept"))
    assert sealrun.repair(tmp_path / "backup") == sealrun.Repair(0, 1, [])
    with sealrun.Client(tmp_path / "backup") as client:
        assert [(it.job, it.state) for it in client.jobs()] == [(job.job, "succeeded")]
