# Safe defaults

**Problem.** The manual warned of things that a default could do. Each warning, caveat and exception was read again, with one question: can a user who
changes nothing get a wrong result, lose data or leak it?

| The manual said | Now |
|---|---|
| Logs far past the limit are dropped. | They are kept. The pipes are read four times a second, so a runaway cannot fill the disk while it is stopped. Not reading them would block a task that parks its instrument. |
| A task that passes 16 GiB is stopped. | Not a `require_key` task, unless somebody set that limit. The stop spoiled a reagent, whereas a run that ends leaves its files on the worker. The price is that a runaway can fill the disk. |
| The owner's home is hidden from tasks. | So is the account's home, whoever's it is. A fleet's second administrator, or whoever had recovered a worker, was not covered, and a test asserted that. |
| Hidden scratch files go unmentioned, an idle process is stopped, and a service may hold a reused folder. | [Changed](a-workspace-for-each-job.md). |
| A restore can go unnoticed, and `ps` shows other jobs' arguments. | The first is narrower. [Neither can be ruled out](vouching-for-output.md) for an ordinary account at a price worth paying. |

These stay as they are.

| Warning | Why |
|---|---|
| Set `reserve` for a large instrument. | Nothing can know the size of a first run. |
| A spreadsheet may turn `007` into `7`, or `7` into `7.00`. | Such keys can really differ, and ledgers hold only hashes, so each spelling would cost a lookup. |
| Never give a leaver's name to another person. | That already needs `--replace`. |
| systemd forces a reboot after 30 minutes. | The setting is the whole machine's. |
| A node on loopback cannot notice a tunnel. | It would admit strangers, who can read and run nothing. |
| Pass `verify` the lab's address. | It works offline, and has no other way to know it. |
