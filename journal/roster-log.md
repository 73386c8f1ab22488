# The roster is a log that the coordinator orders

**Problem.** A fleet's roster [lay on the mirrors](fleet.md), and readers merged the copies that they found. Scripts showed that the relay could
hide a revocation, pass on a removed administrator's roster, and let an invitation be used twice. It could also hide a worker from a recovery,
and so [repeat a reagent](bugs/recovery-misses-another-administrators-worker.md). The whole roster had to fit in one message, which stopped
a fleet at about 600 people. [The specification](../docs/spec/fleet.md) has the result. The options below were reasoned about, not built.

## What an entry holds

| Option | Why, or why not |
|---|---|
| The command, such as "revoke Ada" | Two administrators would never conflict. But every release would have to work out the same facts from it, and could not pass over a command that it does not know. |
| The whole roster, signed by the coordinator | A stolen host could invent a grant. |
| **The facts that change, signed by their author** | Chosen. An edit must then follow the last one that its author saw, and the command repeats itself if another came first. Revocations and orders are exempt, since they are right wherever they land. |

Everybody keeps the whole log, so any worker can become the host and nothing needs a snapshot. A newcomer does not check the signatures that
the head on its ticket proves.

## When the coordinator is gone

| Option | Why, or why not |
|---|---|
| Collect the longest log before ordering anything, as a view change does | A census can take months, since workers stay off, and nobody could be revoked meanwhile. A worker that was waived can also come back with a longer log, so forks would remain. |
| Drop what the new branch lacks | That loses revocations, and the very workers that the census must wait for. |
| Let workers testify to revocations | One stolen worker could remove every administrator. |
| **Take the other branch's signed entries in as orphans** | Chosen. It also covers a host that lost its journal, and administrators who edit at once before there is a coordinator. At the upgrade, each administrator's old roster is simply a branch of its own. |

## While it is off

Refusing every change would have been least code. But a fleet's only worker is often its coordinator, and a stolen laptop cannot wait. So edits
and uses of tickets are left in the registers that were there already, without their votes. A change of key is not left, since its user must know
which key is theirs.

## What was wrong at first

| Mistake | How it showed | Fix |
|---|---|---|
| A recovery voided every unused ticket. | A script that recovers at the same host, and then uses one | Only a change of host, or an orphan, does. |
| Mirrors no longer read their peers before a write. | On reading the old tests: one that missed a removal would take the thief's bulletin, and refuse the true one for good. | That read is back, for bulletins only. |
| Any first entry that the fleet's key vouched for could begin a branch. | Likewise: every past administrator has that key. | Its author must be in office for the reader. |
| A recovery needed a host that had joined. | A fleet whose only worker was gone could never enrol another. | The decree can admit its own host. |
| An administrator could revoke herself. | A test of the command line | Her own key is spared only if another entry has it. |
| A left revocation named only the keys that its author knew. | A like failure of a left renewal, for somebody who had joined after the administrator's last command | The author asks the mirrors who has used each ticket. |

## At 5,000 people, 500 workers and ten million keys

`bench/large_fleet.py` times real commands before and after a fleet grows to that size, which is some 11,000 entries. Two workers run, and the others are
absent. These are medians of seven, with the longest in brackets. The build had `opt-level = 1` and assertions, and the machine's load was over three
times its 32 cores, so only the ratios mean much.

| Seconds | Small | Large |
|---|---|---|
| A reagent, from its command to its result | 0.10 (0.16) | 0.14 (0.77) |
| `fleet invite` | 0.07 (0.12) | 0.96 (2.2) |
| `fleet revoke` | 0.18 (0.22) | 1.9 (2.6) |
| `join` | 0.19 (0.32) | 2.7 (3.6) |
| The coordinator's restart, and a reagent | 0.18 (0.20) | 7.2 (11.2) |
| The coordinator's peak memory | 32 MiB | 408 MiB |

So jobs are about as quick, but a large fleet is not yet as quick to change as a small one. Each command reads, replays and writes a file of 6 MB, and
a join fetches the whole log. A signed snapshot of the state would end both.

The first run took 14.9 s for the restart. By `perf`, that was 15.6 s of CPU, four fifths of it in searching the B-tree of claims. The book now appends
each claim to one of 65,536 short lists, and the restart takes 2.7 s of CPU. Half of a join's CPU went on going through the roster once for each
worker, and each save replayed the log again. Both are gone, but the load hid what either gained: `fleet invite` took 0.52 s in the first run.
