"""Cancelling and deleting several jobs at once, and replacing one."""

from __future__ import annotations

import time

import pytest
from conftest import Script

import sealrun


def test_a_set_is_cancelled_at_once(client: sealrun.Client, script: Script) -> None:
    specs = [sealrun.Spec("lab", "single", script("sleep 600"), key=f"set{n}") for n in range(5)]
    ids = client.submit_many(specs)
    while script.starts == 0:
        time.sleep(0.01)
    with pytest.raises(TypeError):
        client.cancel_many(ids[0])
    with pytest.raises(sealrun.NotYetKnown):
        client.delete_many(ids)

    spared = [("cancelled", False)] * 4
    jobs = client.cancel_many(ids, queued=True)
    assert [(job.state, job.started) for job in jobs] == [("running", True), *spared]
    jobs = client.cancel_many(f"lab/set{n}" for n in range(5))
    assert [(job.state, job.started) for job in jobs] == [("cancelled", True), *spared]
    assert script.starts == 1
    assert client.delete_many(jobs)[0].deleted
    assert client.cancel_many([]) == []


def test_a_failed_job_is_replaced_once_for_each_word(
    client: sealrun.Client, script: Script
) -> None:
    def run(replace: bool | sealrun.Job) -> sealrun.Job:
        return client.run(
            "lab", "script", script("exit 1"), key="again", replace=replace, check=False
        )

    first, second = run(False), run(True)
    assert (second.replaces, client.attach(first).replaced_by) == (first.job, second.job)
    assert {run(word).job for word in (True, first, False)} == {second.job}
    spec = sealrun.Spec("lab", "script", script("true"), key="again", replace=second)
    assert client.wait(client.submit_many([spec])[0]).replaces == second.job
    assert script.starts == 3
    with pytest.raises(sealrun.Error, match="give its key"):
        client.submit("lab", "script", script("true"), replace=True)
