# A review of the code against the threat model

The review was by reading, by a model that wrote none of the code: `protocol`, `worker`, `journal`, `client` and `runner`, the
mirror's calls, the relay's handshake and admission, the WebSocket reader, archives, the shelf and the vault's keeper. A
[second review](#the-second-review) read the rest.
[docs/spec/security.md](../docs/spec/security.md) is the result for users.

No path to a double run, two outcomes or a wrong *refused* was found within the tolerated faults.

## Fixed, each with a test

| Finding | Fix |
|---|---|
| Without mount namespaces, a job could hard-link the worker's key beside its folder, where the next job's rules allowed reading it. Moving the key or renaming the folder would have done the same. | Linking, moving, removing, truncating and symlinks are allowed only where reading is. The test fails on the old rules. |
| There, a task could also create files in the worker's folder and write to them in place, `worker.toml` included. | Every write follows the rule for reading. The price is that tasks cannot add entries to the folders above the worker's. Refusing to start would have shut out most containers. |
| A relay on loopback admitted anybody through a reverse proxy until its first token. | It refuses forwarded logins, unless it has tokens or `--open`. |
| A stranger who had not logged in could park 256 KiB of answers to WebSocket pings, in a buffer taken from a busy connection. | Those answers are held to the login's 4 KiB, in a buffer of their own. |
| A key that had been rotated away could go on reading its earlier jobs. | Only the name's present holder sees them. The old key's retry gets *not now*: judged anew, a job that ran would have been called refused. |
| Editing and moving a sheet without keys reran its finished rows. | A sheet that shares most rows with an earlier one is stopped until the user chooses. Resuming unasked could return an old result for a new plate. |
| One call from a stranger could hold 100,000 asks and fill the room for all replies. | A stranger's call gets 8. |
| Strangers' sessions, even with calls that failed to open, evicted users'. | They are first in line to be forgotten. |
| `rotate-key` with no grant left reported success, also when a thief had rotated first. | It fails, and names any worker that has not confirmed the new key. Resuming a rotation is now tested. |
| A job signed before a rotation stayed open for good once the worker dropped it. | The new key may submit it, and gets the signed answer. |
| A stopped keeper blocked cancels, timeouts and shutdown. | The runner resumes its keepers every 2 s. |
| `join` ignored an invitation's relays in an existing home. | An unused home takes them. Another says so if the worker is not found. Merging the lists would mix two clusters. |
| Every restart waited again for an own mirror that was declared dead. | The command takes it off the lab's list. |

## Left

| Finding | Why |
|---|---|
| Without mount namespaces, a task can change the modes and times of the worker's files. | Landlock has no right for either. A mode does not let a task read them. |
| A replayed opening costs a key exchange once its session is forgotten. | No more than a fresh one, which anyone admitted can make. |
| A user can grow the journal for good, by rotating, or by requests with far deadlines that are refused or cancelled. | [Mostly fixed since](bugs/a-user-grows-the-journal-for-good.md). |
| A rotation does not prove that the caller holds the new key, so a user can occupy the address of someone who has yet to join. | [Fixed since](bugs/a-user-occupies-a-newcomers-address.md). |
| After its key is forgotten and spent again, a dropped job's retry is called an alias or a conflict of the newer job. | It takes the owner's `forget-keys`, and nothing runs. |
| A relay on loopback admits anybody until its first token, through a proxy that sets no forwarding header and a loopback `Host`. | Such a request looks like a local one. Admission gives no power over jobs. It can cost the host traffic and disk. |

Three more were left at first and have since been fixed: a damaged outbox request that passed for a torn write, a declaration
of a dead mirror that a restart forgot, and fencing by lying mirrors.

## Assumptions checked

| Of | Finding |
|---|---|
| HPKE | `hpke-rs` derives the same key pair and session key (`crates/protocol/tests/other_hpke.rs`). Base mode does not name the sender, so the opening signs the encapsulation and the responder's address. |
| Ed25519 | Always `verify_strict`, never in batches, with a label for each purpose. Merkle leaves and nodes have different labels. |
| WebSocket | The reader enforces masking, reserved bits and opcodes, fragment order and sizes before it allocates. It is laxer than RFC 6455 in that text is dropped without a UTF-8 check, a close's payload is not read, a length need not be in its shortest form, and a broken rule ends the connection with no close code. Its buffers, up to about 1 MiB for each connection, are not counted in the relay's `--memory`. |
| Syncs | A failed one is final and evicts its pages. New names sync their folder. What a killed process left is synced before it is read. |
| Processes | Keepers have one thread, as `PR_SET_PDEATHSIG` needs. Strays are killed through pidfds. |
| Dependencies | All come from the registry, under permissive licences; `hpke-rs` (MPL-2.0) is for tests only. See [below](#dependencies) for advisories. |
| Logs | A search of the log calls found no token, secret or parameter. `Secret` and `LinkConfig` hide theirs from `Debug`. |

## The second review

Another model, which also wrote none of the code, read the relay's router, gossip, handshake and quotas, the mirror's calls and
store, the shelf, the puller and its window, the command line, the Python package and the units. It then used the product on
loopback. It found no way for a relay, a mirror, a stranger or another user to read, forge or repeat a job. What it found lay
at the edges: advice in messages, a revoked key's open watch, neighbours on one account, and limits.

| Finding | How it was found | Fix |
|---|---|---|
| A `batch --again` that was cut short said that the same command resumes. That command ran every row without a key once more. | Following each message's advice with each option. | It is refused until that run has been seen to end. Resuming unasked would have ignored a real wish for a third run. |
| After `revoke` and then `allow` with a new address, the usual answer to a stolen key, the old key still got the outcomes of the jobs that it was watching. | Asking who can receive the key in a result's preview. | Every former holder of the name is unsubscribed. |
| A row with a forgotten cell was read with its values in the wrong columns, and the last one's default. | Reading the parser. 163 re-saved forms of three sheets showed no other silent misreading. | An error. |
| Under the systemd template, all workers share an account, and a task read its neighbour's key. | Reading the unit, then a task that tried. | The unit covers the other folders. Checked with `systemd-analyze verify` and with the same mounts made by hand, but never under systemd, and by no automated test. Finding neighbours in the worker would miss those made later, and cost a mount for each in every keeper. |
| With the example in `worker init --help`, a task could read the owner's identity, which opens the worker's backup. | Asking what else the account holds. | `init` puts that home in the new `hide` setting. Hiding it always would have changed existing workers unasked. |
| A worker's folder that was made by hand, or opened by a task's `chmod -R`, stayed open to other accounts. | Following up the first review's `chmod`. | The worker closes it at its start, and every 2 s. |
| After a `fork`, the first roll of the outbox left its old segment locked, and every other client of the home hung. | A comment said that closing gives up the lock. flock(2) says that it does so only once every copy is closed. | It unlocks first. |
| A new, process-wide pool of threads counted a parent's idle threads after a `fork`, so the child's large fetch hung. | Reading later changes with the last finding in mind. | The pool starts afresh in a new process. |
| Made-up workers could pin 16 KiB each in a mirror's memory and checkpoint, 3 GiB in all, across restarts. | Multiplying each limit by the number of keys. | 2 KiB, and as much again for successors. |
| Python sent NaN, a data frame's empty cell, as `nan`. `as_completed(id)` took each character for a prefix. | Reading. | Errors. |
| With 50,000 jobs in a home, `jobs` took 1.3 to 2.1 s and 281 MiB. | Timing small against large. | It finds the newest in the index: 22 to 36 ms and 18 MiB. `jobs --all` went from 1.4 to 2.2 s (one run each). |
| `batch --out` took 3.2 to 3.7 s for 2,000 small results, waiting for one sync after another. | The same. | 32 at a time: 0.3 to 0.7 s. |

One guess was wrong: Python's `submit` seemed to hide that a key had been cancelled in advance. Such a job has a receipt, and
the command line treats it alike.

| Left | Why |
|---|---|
| One piece reserves room for a whole blob, and may evict other workers' delivered blobs. | Otherwise two uploads could each get half of the room. Undelivered blobs are never evicted. |
| A small pull brings up to 4 MiB, and a rate counts only what is sent. Parties that do not read can fill a node's queues for a minute at a time. | It takes a token, memory stays under `--memory`, and senders retry. |
| A replayed opening still costs a key exchange. | A list of old sessions would not help, since a fresh opening is as cheap to send. |
| A login does not name the relay, so a hostile relay can log in elsewhere as its user. | It gains a route there, and no key. |
| `ws://` beyond loopback shows the token. | Private networks use it, and the relay serves it only with `--plaintext`. |

### Mended later

| Finding | Fix | Why this one |
|---|---|---|
| A key that was rotated away could read its own jobs again once its name was revoked. | A name's ended grants are numbered, and only the last holder reads on. A name that was revoked before the upgrade has no numbers, so its earlier keys read on until their jobs expire. | The journal's order cannot stand in for the number, since compaction carries an old grant past a newer one. Shutting out every holder would take a revoked user's own results away. |
| A token's holder could store under made-up workers, outside its institute's quota, and use up a mirror's places for good. | A key gets a place only while it is logged in as a worker, and takes one of that institute's 20,000. Blobs are charged as they are admitted, so many workers cannot outrun the audit. | The node already knows every worker's token from gossip. Telling the mirror which login each call came through would change the frames between nodes. Places are never freed, since a mirror that forgot a ballot could grant a term twice. |
| With 50,000 jobs, `jobs --all` took 1.9 to 2.0 s and 281 MiB, and 2.2 to 2.6 s and 444 MiB with `--json`. Repeating the finished batch took 3.8 to 3.9 s. | History keeps its last file open and reads most records in one call. A listing builds 256 jobs at a time, and JSON is written without a tree. In turn with the old code: 1.0 to 1.1 s and 132 MiB; 1.1 to 1.7 s and 219 MiB; 2.4 to 2.7 s. | No function had 5% of the profile, but the kernel had 36%. Every other client command took under 25 ms on 10 jobs and on 50,000, except `repair` (0.2 s). A saved summary of each job would be quicker still, and one more format to keep. |

### Dependencies

The advisory databases could not be fetched, so stored copies were read. The four lock files name 385 crates, of which the
program and the Python package use 199 on Linux. The names were compared by a model, not by `cargo audit`, with RustSec's
list of every crate that has an entry, as it stood at RUSTSEC-2026-0600 (late November 2026). 43 of the 199 are on it:

| Crates | Result |
|---|---|
| `humantime` | **Applies, and is only a notice.** RUSTSEC-2026-0542 calls it unmaintained because it wraps `chrono`, but version 2.4.0 has no dependencies. It stays. |
| `anyhow`, `bytes`, `cmov`, `ctutils`, `keccak`, `rand`, `rustix`, `shlex`, `slab`, `tracing-subscriber` | Each has one entry, and the locked version is patched. |
| `aws-lc-sys`, `lru`, `pyo3`, `rustls`, `rustls-webpki`, `tokio` | The newest one to five were read, and the locked version is patched. Earlier ones were not opened. |
| `aes-gcm`, `anstream`, `base64`, `chacha20`, `curve25519-dalek`, `ed25519-dalek`, `enumflags2`, `futures-task`, `futures-util`, `hashbrown`, `http`, `hyper`, `lock_api`, `mimalloc`, `mio`, `once_cell`, `rand_core`, `sha2`, `smallvec`, `socket2`, `thread_local`, `tokio-rustls`, `tracing`, `tungstenite`, `untrusted`, `zeroize_derive` | Entries of 2024 or earlier only. They were not opened. |

Another 27 on the list serve only tests, the fuzzers, the NATS harness or other systems. Of their entries only `url`'s was
read, and the locked version is patched. Drafts without a number were not read.

The Python package has no dependencies. The tools of the checks could not be audited. `pip-audit` got no data from the package
cache, even for a version with known flaws. The stored copy of PyPA's database had nothing later than 2023 for
`cryptography` and `websockets`, and nothing for `cbor2`, `PyNaCl` and `pytest`, so it is too old to say anything.
