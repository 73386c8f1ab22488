# A request with an unknown condition runs

**Found by** a model, with a client that shares no code with sealrun.

**How it shows.** A signed request with one more field than the worker knows was run as if it had none. A call that held
one unknown message was dropped whole, with the requests beside it.

**Cause.** The derived decoders skip extra fields, and read an unknown variant in an optional field as absent. Only the
relay's check of versions kept a later client from an earlier worker, and the relay is not trusted. The same mistake let a
mirror ignore a rule of a policy, and a client take output in an unknown form for a success with no output.

**Fix.** The reader encodes what it understood, and looks for anything more in what was sent. Lists of messages are
decoded one by one. See [a wire that can change](../a-wire-that-can-change.md).

**Tests:** `testing/regressions/core/a-request-with-an-unknown-condition-runs.py`, `crates/protocol/tests/compat.rs`, the
worker's stories in `unknown.rs`, and the mutant `unknown-field-is-ignored`.
