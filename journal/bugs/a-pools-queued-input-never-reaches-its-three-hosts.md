# Inputs did not follow a move to the lab's own mirrors

**Found by** a model that followed the operator's guides.

**How it showed.** Three hosts never became ready while their pool had an open job with a large input. And one cached input withheld the whole relay's all-clear after
its worker or pool had moved.

**Cause.** The lab's mirrors take no piece from the relay's, so only the worker can carry a blob across. A pool's host had no copy to send, and a cached input is never sent.

**Fix.** Every blob now follows its worker or is dropped. If a pool's input stands still and a member cannot fetch it, the host pulls it and sends it on.
While a worker is moving off the relay's mirrors, it evicts each input from before the change that is not pinned.

At first any former member that the settings did not name counted as a move. A model found that a lab's lost mirror stays one for ever, which turned the cache off. So did a takeover among three hosts.

**Cost.** A pool's open inputs cross its host's line and disk once in such a move. Cached inputs are sent again by whoever next needs them.

**Tests.** In `testing/regressions/operator`: `a-pools-queued-input-never-reaches-its-three-hosts.py`, `a-cached-input-withholds-the-all-clear-after-a-move.py` and
`a-replaced-mirror-turns-the-input-cache-off.py`.
