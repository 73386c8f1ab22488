"""Many jobs at once, and asyncio."""

import asyncio
import multiprocessing
import threading
from pathlib import Path

import pytest
from conftest import Script

import sealrun


def test_a_long_history_keeps_its_keys_and_jobs(home: Path, script: Script) -> None:
    specs = [
        sealrun.Spec("lab", "script", script(f"printf %8000s {n}"), key=f"k{n}") for n in range(300)
    ]
    with sealrun.Client(home) as client:
        ids = client.submit_many(specs)
        ended = {job.request: job for job in client.as_completed(ids)}
    assert [int(ended[id].stdout or "") for id in ids] == list(range(300))
    assert max((home / "outbox").glob("*-*")).stat().st_size < 100_000
    with sealrun.Client(home) as client:
        assert [job.job for job in client.jobs(1000)] == ids
        assert [job.job for job in client.jobs(2)] == ids[-2:]
        assert client.attach(ids[7][:12]).outcome_digest == ended[ids[7]].outcome_digest
        assert client.submit_many(specs) == ids
    assert script.starts == 300


def test_asyncio_runs_jobs_side_by_side(home: Path, script: Script, tmp_path: Path) -> None:
    async def main() -> None:
        async with sealrun.AsyncClient(home) as client:
            text = f"echo up; until [ -e {tmp_path}/go ]; do sleep 0.05; done"
            slow = await client.submit("lab", "script", script(text))
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(client.wait(slow), 0.1)
            async for chunk in client.logs(slow, follow=True):
                assert chunk == ("stdout", b"up\n")
                (tmp_path / "go").touch()
            # The second of these is stopped, and takes no other with it.
            texts = [f"echo {n}" for n in [0, *range(50)]]
            runs = (client.run("lab", "script", script(f"sleep 0.05; {text}")) for text in texts)
            ended = await asyncio.gather(*runs, return_exceptions=True)
            jobs = [job for job in ended if isinstance(job, sealrun.Job)]
            assert [int(job.stdout or "") for job in jobs] == list(range(50))
            assert sum(isinstance(job, sealrun.AlreadyOpen) for job in ended) == 1
            assert [job.state async for job in client.as_completed([slow])] == ["succeeded"]

    asyncio.run(main())
    assert script.starts == 51


def test_a_forked_child_opens_a_client_of_its_own(
    client: sealrun.Client, home: Path, script: Script, tmp_path: Path
) -> None:
    # A download leaves idle threads behind, which a child does not inherit.
    large = client.run("lab", "script", script("head -c 3000000 /dev/zero > large"))
    client.fetch(large, tmp_path / "parent")

    def child() -> None:
        with pytest.raises(sealrun.Error, match="fork"):
            client.jobs()
        with sealrun.Client(home) as own:
            own.run("lab", "script", script("echo child"), key="k")
            own.fetch(large, tmp_path / "child")

    process = multiprocessing.get_context("fork").Process(target=child)
    process.start()
    process.join(60)
    process.kill()
    assert (process.exitcode, client.wait("lab/k").stdout) == (0, "child\n")
    assert (tmp_path / "child/large").stat().st_size == 3_000_000


def test_a_child_forked_during_downloads_can_fetch(
    client: sealrun.Client, home: Path, script: Script, tmp_path: Path
) -> None:
    large = client.run("lab", "script", script("head -c 30000000 /dev/urandom > large"))
    done = threading.Event()

    def download(index: int) -> None:
        while not done.is_set():
            client.fetch(large, tmp_path / f"parent{index}")

    def child(index: int) -> None:
        with sealrun.Client(home) as own:
            own.fetch(large, tmp_path / f"child{index}")

    threads = [threading.Thread(target=download, args=[index]) for index in range(12)]
    for thread in threads:
        thread.start()
    try:
        for index in range(8):
            process = multiprocessing.get_context("fork").Process(target=child, args=[index])
            process.start()
            process.join(60)
            process.kill()
            assert process.exitcode == 0
    finally:
        done.set()
        for thread in threads:
            thread.join()
