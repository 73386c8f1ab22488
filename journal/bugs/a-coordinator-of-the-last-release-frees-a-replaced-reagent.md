# Release 0.5.0 took "never started" for final after a replacement had run

**Found by** a model that tested 0.6.0.

**How it showed.** A reagent was cancelled before its start, and its replacement ran. A laptop with 0.5.0 then sent it to another worker. Or the worker went back to a
backup, and a coordinator with 0.5.0 freed the key on its word.

**Cause.** Neither knows of replacements, and the worker made one all the same.

**Fix.** In a fleet, a reagent's replacement is a conflict unless the coordinator's answer to that very claim says that it records them. A worker in a gap
tells an older coordinator of no unstarted key. Outside a fleet, the replacement needs `--again` if the job's request has the form of 0.5.0. The key's
entry keeps that fact once the job is dropped.

**Cost.** `--replace` waits for the coordinator's upgrade. A job that any client sent while its worker had 0.5.0 needs `--again` too.

**What is left.** A client of 0.5.0 that has only read the outcome, or has cancelled a key that no request had. Its cancel by key has the same bytes as one of 0.6.0,
whose clients could not replace those at all if they were refused.

**Tests.** `runner/a-coordinator-of-the-last-release-frees-a-replaced-reagent`, `runner/a-client-of-the-last-release-moves-a-replaced-reagent`, and
`a_reagent_of_an_old_client_is_replaced_only_with_again`.
