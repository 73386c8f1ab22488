# `worker release` leaves a worker on one of its own mirrors

**Found by** a model that tested the operator's tools.

**How it showed.** The command took back two declarations of death, but the worker stayed on one mirror, and nothing said so.

**Cause.** A declaration also takes the mirror out of `worker.toml`.

**Fix.** `release` names the mirrors that stay unused, with the command that takes them back. It does not edit the list, since it cannot
tell a lab's mirror from one of the relay's.

**Test.** `testing/regressions/operator/release-leaves-a-worker-on-one-of-its-own-mirrors.py`.
