# Output that leaves while its task runs

## The problem

Nothing left before a task's exit, so 240 MB on a line of 10 MB/s came at least 24 s late. [The design of segments](segments.md) mends that.
This page has what building its worker's side changed, and why.

## What each part gains

An instrument writes 6 MB a second for 40 s, over 10 MB/s and 40 ms. It then rewrites, renames and deletes early files. Each figure is one run, on a
machine that was busy with other work.

| Build | From the stop to the verified folder |
|---|---|
| Nothing leaves early | At least 24 s, by the line's rate |
| The worker sends early | 3.5 s |
| The client also pulls early | 1.0 s |

## Where the design changed

| The design | What was built | Why |
|---|---|---|
| Equal chunks make the same segment. | A result's segments have a random salt. | A drop waits for a commit, and could meet the same ID made again. Now no ID returns. |
| `content` is recorded, and later the tree. | The whole tree is recorded before sealing. | Tables need only hashes. The existing record serves, and a lost segment only means a new plan. |
| A restart goes on from the recorded tree. | It always hashes the folder first. | One path covers partial, evicted and lost segments. It costs one read of the folder. |
| Each table is synced. | One unsynced file for each job. | A lost table only has its chunks sent again. |
| Sealing in place is deleted. | It stays for tight disks, and for [large results with one mirror](bugs/a-finished-result-takes-its-room-twice.md). | It needs no mirror to answer. With one mirror, an evicted segment would be on one disk after a crash. Folders of 0.4.0 need it too. |
| Copies take an eighth of the spare disk. | [There are none](streamed-segments.md). | Any share [can lose a reagent](bugs/early-copies-take-needed-room.md). |
| A file that spoils two segments waits. | Each chunk that changes waits twice as long. | A header that is rewritten would hold back its whole file. |
| A deletion's tombstones fit one entry. | They are padded, and the claim follows them. | A mirror files one tag for each 256 bytes of a log, and would have dropped most in silence. |

## Wrong guesses that tests found

- **Segments are blobs, so holders need not change.** Each chose its own, and was too small to wait for. After the relay's restart, 220 of 1,500 pieces
  went up again, where 32 are allowed. A result's segments now weigh their holders together. That alone still sent 548 again after a holder's death, since
  small blobs were never fetched between mirrors.
- **The mirrors can be asked afresh while the last segments travel.** That saves a round trip, but forgets what the holders have just when that
  chooses them. Up to 524 pieces went up again. The question now comes last.
- **A chunk that the last look did not find is dead.** A restarted worker has hashed nothing, so it dropped everything, and sent 1,281 pieces for 641.
- **Progress can be reported later.** One report a second, for each of many segments, kept `worker stop --wait` hopeful for minutes.

## Checks

The simulator runs the real looks, plans and tables on fake bytes. One seed in 20 has restless instruments, and a disk whose room changes under the work.
1,200 of those passed, with 5,722 plans and 2,866 spoilt segments, before the change to holders. `mutants/outflow.toml` has the mutants.
`testing/regressions/segments/` has real instruments that append, rewrite, write through a mapping, rename and delete.

## What is left

- With one mirror and a tight disk, a result of over 20 GiB evicts its copies. A crash while they are made again leaves part of it on that mirror alone, until the repair.
- If a power cut damages the unsynced folder before the last segment is sealed, the job is interrupted with what the folder has. Segments are not written back into it.
- Only the workspace's `out/` and the two streams leave early.
