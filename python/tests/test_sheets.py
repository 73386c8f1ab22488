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


def test_only_the_failed_rows_are_retried(
    client: sealrun.Client, script: Script, tmp_path: Path
) -> None:
    broken = script(f"test -e {tmp_path}/mended")
    specs = [Spec("lab", "script", broken, key) for key in ("A", None)]
    specs.append(Spec("lab", "script", script("true")))
    first = client.batch(specs)
    second = client.batch(specs, retry_failed=True)
    assert [client.attach(it).replaces for it in second] == [*first[:2], None]
    assert client.batch(specs) == second
    (tmp_path / "mended").touch()
    for _ in range(2):
        assert all(client.wait(it) for it in client.batch(specs, retry_failed=True))
        assert script.starts == 7


def test_only_a_pools_job_is_abandoned(client: sealrun.Client, script: Script) -> None:
    job = client.submit("lab", "script", script("sleep 600"))
    with pytest.raises(sealrun.Error, match="is no pool"):
        client.cancel(job, abandon=True)
    assert not client.attach(job).cancel_requested
    assert client.cancel(job).state == "cancelled"
