# Grants that change, expire or pass to a new laptop

Each fault here was first seen on real processes at 4b546fb. The options were weighed by cases, not by measurement.

## A new laptop

In a fleet, `invite --replace` ended the old grant as a revocation does, so every queued job was cancelled and its key
spent: a sheet of 16 flow cells could not be run again. Outside a fleet the opposite happened. Queued jobs belong to a
name, so they ran under the new identity's grant, whoever had sent them.

Both now suspend the queue.

| Option | Why not, or why |
|---|---|
| A record for each suspended job | 300,000 queued jobs do not fit in one entry, so a crash could leave some of a thief's jobs unmarked. |
| A mark on the grant that ends | Chosen. It commits with the replacement, and holds the moment from which the 7 days count. |

A job is suspended while the grant that vouches for it has that mark. A release records the new grant as its voucher,
so a second replacement suspends the job again, with no further rule. A rotation leaves no mark, but a later
replacement marks the earlier keys' grants too. Otherwise a thief could queue jobs and then rotate.

A suspended job whose task the new identity may not run stays suspended. Cancelling it at once would spend its key on a
mistyped `--task`.

## A change of grant

Every change made a new grant, and so refused all requests that named the old one. A live grant now keeps its ID. That
is safe because a refusal under a live grant is journalled, whereas one under an ended grant is not.

A worker that started also applied its saved roster before it had read the new one. It thus ended a grant that had been
extended while it was off. It now reads first, as its starts already did.

## Which clock ends a grant

Grants expired by worker time, whose offset only grows. One boot with the clock 200 days back left it 200 days ahead
for good, and every 90-day grant was then born expired.

| Option | What goes wrong |
|---|---|
| Let a step forward shrink the offset | After a step back, time with the power off no longer counts, so expired requests run. A clock that was ahead is not helped. |
| The wall clock alone | A flat battery revives an expired grant, and a slow clock never ends one. |
| One calendar, raised by administrators' dates | One administrator's wrong clock ends everybody's grants. |
| The mirrors' clocks | The host could end grants, and so cancel queues and spend their keys. |
| A time left for each grant | Chosen. |

The time left runs down with the worker's running time. It is never more than the clock leaves, or than the length that
the administrator gave, and it never grows. So a wrong clock touches only the grants that the worker knows meanwhile.

That left two faults: a clock that was ahead shortened grants for good, and a slow one missed the time with the power off.
[The mirrors' clocks are now a second witness](bugs/a-clock-that-jumps-ahead-cancels-a-reagents-queue.md). Every `fleet` command that hears from a worker
warns if its clock is 15 minutes from the administrator's.

## `40117.0`

A data frame adds `.0` to a column of whole numbers that has a blank cell, and a spreadsheet exports a number as it shows
it: `40117.00`, `40,117` or `40.117,00`. The first fix kept the ledger's hash and looked up each way of writing the last three numbers
with or without `.0`. That cannot cover formats, which have no end. So new entries hash a form in which each whole number is its digits alone.

A release's entry has the hash of its numbers as typed. While its job is in the journal its key is known, and it is indexed under
that form too. Once a release has dropped the job, only a guess finds it: as typed, the old `.0` combinations, and `.00`, `.000`, `,00` or
commas for one of the last three numbers. A worker without such entries makes no guesses in its ledger.

That also joins `v1.0` with `v1`, `1.250` with `1250`, and `7 100` with `7100`. A false join costs a conflict, whereas a missed one
costs a reagent. Refusing such keys would have stopped a sweep over `0.50` and `1.00`. These stay apart as keys,
though [a reagent's task refuses the second](lookalike-keys.md):

- `40.000` and `40000`, since `40.000` is `40`, and no key can be both;
- `007` and `7`, or `1.1` and `1.10`, which name different tubes in many labs;
- `4.0117E+04`, which a sheet refuses, since the format may have lost digits.

## What the simulator shows

The fixes came before these plots, so the simulator found none of the faults by itself. Each is a mutant in
`testing/sim/mutants/grants.toml`, and all 12 were caught by seed 139.

One seed in 400 first failed the new check that no suspended job starts. Its job had its slot before the replacement,
and was slow to begin. Such a job counts as running, as it does for a revocation, so the check was wrong. But it showed
that a job whose program a full disk keeps back could start hours after either. That job is now cancelled.

A reading of the client found one more. A home that had looked a suspended job up took it for the repeat, and sent
nothing that could release it.
