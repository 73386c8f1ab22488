# A review of the code against the threat model

The review was by reading, by a model that wrote none of the code: `protocol`, `worker`, `journal`, `client` and `runner`, the
mirror's calls, the relay's handshake and admission, the WebSocket reader, archives, the shelf and the vault's keeper. The relay's
forwarding, the mirror's store, the transfer window and the Python binding were not read.
[docs/security.md](../docs/security.md) is the result for users.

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
| An outbox request that is damaged after a power cut, before its header reached the disk, passes for a torn write. A job without a key could then be submitted again. | It takes two faults on one record. The bytes cannot tell the two apart, so the only cure is a second sync for every submission. |
| A declaration that a relay's mirror is dead is not stored. | Forgetting it costs a repeated command. Storing it would let a later start begin an epoch without asking a mirror that had come back. |
| A replayed opening costs a key exchange once its session is forgotten. | No more than a fresh one, which anyone admitted can make. |
| A user can grow the journal for good, by rotating, or by requests with far deadlines that are refused or cancelled. | It needs a grant, and a user can fill the disk with jobs anyway. |
| A rotation does not prove that the caller holds the new key, so a user can occupy the address of someone who has yet to join. | That person's `join` fails and names the user. |
| After its key is forgotten and spent again, a dropped job's retry is called an alias or a conflict of the newer job. | It takes the owner's `forget-keys`, and nothing runs. |
| A relay on loopback admits anybody until its first token, through a proxy that sets no forwarding header and a loopback `Host`. | Such a request looks like a local one. Admission gives no power over jobs. It can cost the host traffic and disk. |
| Lying mirrors can fence a worker. | A copy that ignored them could run beside its clone. |

## Assumptions checked

| Of | Finding |
|---|---|
| HPKE | `hpke-rs` derives the same key pair and session key (`crates/protocol/tests/other_hpke.rs`). Base mode does not name the sender, so the opening signs the encapsulation and the responder's address. |
| Ed25519 | Always `verify_strict`, never in batches, with a label for each purpose. Merkle leaves and nodes have different labels. |
| WebSocket | The reader enforces masking, reserved bits and opcodes, fragment order and sizes before it allocates. It is laxer than RFC 6455 in that text is dropped without a UTF-8 check, a close's payload is not read, a length need not be in its shortest form, and a broken rule ends the connection with no close code. Its buffers, up to about 1 MiB for each connection, are not counted in the relay's `--memory`. |
| Syncs | A failed one is final and evicts its pages. New names sync their folder. What a killed process left is synced before it is read. |
| Processes | Keepers have one thread, as `PR_SET_PDEATHSIG` needs. Strays are killed through pidfds. |
| Dependencies | All come from the registry, under permissive licences; `hpke-rs` (MPL-2.0) is for tests only. They were not checked against an advisory database. |
| Logs | A search of the log calls found no token, secret or parameter. `Secret` and `LinkConfig` hide theirs from `Debug`. |
