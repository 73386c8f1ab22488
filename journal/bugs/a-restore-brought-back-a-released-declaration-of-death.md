# A restore brought back a released declaration of death

**Found by** a model that tested the operator's tools.

**How it showed.** A backup was taken while two mirrors were declared dead. They came back and were released. After a
restore the worker ignored both, began a new epoch and signed results as `lost`.

**Cause.** Declarations are kept only in the file `marks`, and were believed even of a later log's members.

**Fix.** A declaration that the disk brings is dropped if a later log ends with that mirror in it, before any vote and
before a result is given up. Dropping them all whenever the disk is behind was tried first, but a power cut does that too.

**Cost.** After a power cut just as a mirror is declared dead, the owner may have to repeat that. The log says so.

**Tests.** `a_backup_does_not_bring_back…` in `crates/journal/tests/journal/moves.rs`;
`testing/regressions/operator/restore-brings-back-a-released-declare-dead.py`.
