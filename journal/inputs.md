# Inputs cross a line once

## The problem

A worker pulled each job's inputs from the client, as one archive under a random key, and then sent them up its own line to the
mirrors. So a reference that a plate shares crossed three lines for every sample. [Segments](segments.md) give equal files equal IDs.
What was left to decide is how a segment reaches the mirrors, and what keeps it there.

## How a segment reaches the mirrors

Only the chosen option was built. The others were judged by reading the code, with *a* and *b* as the one-way delays from the client
and from the worker to the relay. The old way took 4*a* + 8*b* to a small upload's receipt.

| Option | To the receipt | Verdict |
|---|---|---|
| Every input goes through the user's tray, as first designed | 6*a* + 8*b*, a sync, and polling | Each upload costs a signed item in three logs, which the worker must read. Trays get a third of the free room, so a lone large input that fits today would not. |
| The worker still pulls from the client, whose answers also go to the mirrors | 4*a* + 8*b* at most | Nothing paces the mirrors, and what they drop goes up the lab's line. A pool's coordinator would have to pull. |
| The worker is one more holder for the client's `Replicator` | The same | A slow lab makes the client send twice, and left inputs would still need the pulls. |
| A capability that the worker signs for the mirrors | The same | It cannot be taken back without a clock. |
| **The worker's order names a supplier** | 4*a* + 8*b* | Chosen. The bytes count in the worker's quota from the first piece, so the rules for room stay as they were. |

The same field makes a mirror adopt a left input from the tray, so the worker has one path for both kinds. A small input rides to the
worker in the mirrors' datagram, as a small result does to its client.

The client's pieces can overtake the worker's order, and are then refused and sent again. The simulator showed that in 2 of 38 runs of
this story. It costs one window at most. The worker waits for a quorum's word only while its uplink is busy, when that is likely.

## What keeps it

The first design had a record for each finished job's inputs. None is needed, since a restart finds the trees in the accepted requests.
Evictions are not recorded either: what is named and not on the disk is simply sent again.

- **A cached segment is not tracked on the mirrors.** It is not repaired up the lab's line, and pinning it asks them afresh. So the
  mirrors' digest now covers only blobs with readers.
- **The cache takes an eighth of the free room.** Evicting only when room runs out would let a fast task meet a full disk, and the
  worker of a full cache may be off when another needs the mirror's disk. The eighth is a judgment, and was not tuned.
- **A broken upload is exempt from that share**, or a large one could not be resumed.
- **The disk's copy goes at once, and the mirrors' after a commit.** A fenced copy could otherwise drop what its successor has pinned.
- **IDs now recur, which exposed an old gap.** Each of a mirror's twelve writers had its own count of orders to keep. So a delayed order
  to drop could delete a blob that another session had kept since. They now share it.

An expired request no longer keeps its spool, since sealing the same files gives the same IDs.

Large files are cut every 32 MiB or more, in place of 2 GiB, so that they are sealed on four cores and a changed byte resends little. Packs of
small files average 1 MiB or more, in place of 128 KiB, since each segment costs every party a file and its syncs.

## One spool for all requests

At first each request had a folder of sealed segments, and shared files with others by hard links. But tools that synchronise a home do not
keep links, and some disks have none. Without them, a repeat of an 18 MiB upload failed in a home of 30 MiB, and a sheet would hold its
reference once for each pending row. Only the chosen option was built.

| Option | Verdict |
|---|---|
| A repeat borrows the pending request's folder, as in 0.5.0 | It helps neither a sheet's rows nor a repeat that needs a new request. |
| One folder for each sheet | Rows with uploads are sent in turn, and so are the commands of a shell's loop. Each would begin a new folder. |
| A finished request hands its files down to those that lack them | Each deletion would search every other request's folder. |
| **One file for each segment's ID** | Chosen. It is also the layout of 0.5.0, whose pending blobs need no code of their own. |

The feared count of references across processes is the outbox itself: a file goes, under the outbox's lock, once no pending request names it.
Between sealing and saving, a *claim* file lists what a command relies on. A deleter renames a file, reads the claims again, and renames it
back if one has appeared, so no second lock is needed. Sealing the same files gives the same bytes, so a repeat also mends a damaged spool in place.

It has one cost. Two synchronised homes may each have a pending request with the same segment, unknown to the other. The first receipt then deletes
the file on both. The worker has it cached by then, and otherwise the request says that its inputs are gone, and a repeat seals them again.

## Beside release 0.5.0

An old client stores nothing on the mirrors, and waits for the worker to pull from it. The worker now takes its offer as one more source
for the pull that it makes anyway. The first design had given the offer's number to a client's news of the mirrors, which now has its own.
The worker copies such an input to the mirrors only once it has all of it, so that the user stays their only supplier until then. 0.5.0 did both at
once, so an old client's receipt can take up to one more crossing of the lab's line.

A new client sends an old worker no tree and no step from another worker. It names the worker to upgrade before it seals anything.

## Timings

`bench/inputs.py` timed whole commands, three times for each version, on three nodes of one machine. **These are rough.** Other work shared
that machine, and the new program was a quick build with assertions. Each cell has the median and the range, in milliseconds. In the last two
columns, the client and the worker each have a round trip of 40 ms, and the two versions ran side by side. The old one is ddc48bfc.

| Inputs | Before | After | Before, far | After, far |
|---|---|---|---|---|
| 200 kB | 45 (43–55) | 44 (41–47) | 548 (530–596) | 556 (529–593) |
| 2 MB | 66 (63–75) | 64 (63–68) | 550 (543–575) | 546 (539–587) |
| 20 MB | 179 (177–199) | 216 (215–239) | 978 (974–1,150) | 1,030 (1,009–1,218) |
| 300 MB | 2,114 (2,006–2,186) | 2,558 (2,178–3,476) | | |
| 2,000 files of 20 kB | 1,079 (1,050–3,792) | 1,137 (1,110–1,463) | 3,529 (2,246–5,094) | 3,258 (2,954–8,317) |
| 300 rows of 200 kB | 1,048 (925–1,072) | 1,281 (989–1,801) | 2,696 (2,434–2,764) | 2,865 (2,561–3,030) |
| 24 rows that share 40 MB | 5,412 (4,982–5,725) | 2,711 (2,590–3,146) | 17,676 (15,566–23,470) | 8,714 (6,613–11,729) |

So a shared reference halves a sheet's time although no line had a limit, and single small uploads are unchanged. Large inputs that are
never shared, and the sheet of small ones, are about a fifth slower on one machine. The cause was not traced.

## What it costs

- The client reads its inputs three times: for the chunks' hashes, for the digest by which release 0.4.0 knew the same work, and to seal
  them. It does so for each job, also when the worker has them, because a saved request must not depend on files that may change.
- If a holder dies during an upload, the client sends that segment again to another. Mirrors fetch from each other only at a worker's order.
- A mirror cannot evict the cache of a worker that is off.
