# The realistic flood on NATS

The comparison with NATS JetStream had run only on loopback, with tiny jobs and eight connections. The realistic flood needs a
peer on separate machines, in a form that its own users would call fair.

**One measure.** A second harness with its own plan, gate and arithmetic could drift from the lab's. Linking the lab into it would
tie its lock file to the product's. So the lab keeps all three, and the checker, and runs `nats-shard` as a program that only has
workers and users, and writes the lab's record.

## Shapes

nats-server 2.15.1 ran on [the same 15 machines](flood-roofline.md), with TLS on every connection and a real 40 ms. Streams are
counted for each server. *Open* is how many jobs a worker may have between claim and stored result. Each row is one run, and the
short ones were stopped 45 s after the start, or 50 s for the second row.

| Result streams | Open | Other | Results at the stop | Added wait, p50 and p99 | Bytes in for each of result |
|---|---|---|---|---|---|
| 1 | 4,096 | `GOGC=400`; workers on any server | did not finish | 53 and 67 s in the three shards that did | |
| 4 | 32 | `GOGC=400` | 195,000 | | 4.2 |
| 1 | 32 | | 226,000 | | 3.8 |
| 2 | 8 | pieces of 128 KiB, not 512; 2 request streams, not 4 | 208,000 | | 3.8 |
| 1 | 32 | the worker sends the user a copy; files over 1 MiB go to the object store | 214,000 | | 4.7 |
| 4 | 4,096 | | all | 37.4 and 57.5 s | 4.0 |
| **1** | **256** | | all | **35.9 and 46.3 s** | 3.8 |

The last is the default. In three runs its added p99 was **46.3, 51.8 and 55.7 s**, its p50 35.9, 39.5 and 37.4 s, and its receipts'
p99 9.0 to 10.0 s. Against the order submitted the p99 was 73 to 82 s. Every job ran once and gave the right result. Those runs differ
about as much as the shapes do. sealrun at 8d14afa added 38.6 s in one run, but its results over 1 MiB waited about three times as long.

- **The servers' cores are the limit.** Each machine uses 2.7 to 3.2 of its 4, tunnel included. The first 8 to 10 s go to logins and
  requests, and few results leave meanwhile.
- **Size makes no difference.** Results of 4 KiB and of over 16 MiB wait alike, as they share one queue.
- **`GOGC=400` was a wrong guess**, carried over from loopback. Over a fifth of the busy samples were the kernel handing the server fresh pages,
  so later runs use Go's default.
- **The object store did not help.** Its client waits for each chunk's acknowledgement, and makes a consumer for each download. Pieces
  in the result stream need neither, so they are the default.
- **The first run lost results.** Republishing is not repeated, and we suspect that a server republished before it had heard of the user's
  subscription. Now a worker's request and result streams are led by one server, which hears of the subscription first. No full run has
  lost one since.
- **One request stream for each server never came up.** That is 1,167 consumers on a stream, and probably past a limit of the server.

## Several results in a message

The harness sent each result as a message of its own, which NATS's users would not do in a flood, so our ratio of 0.40 flattered us.
A worker now gathers each user's results for a while, or until they fill a piece. These are single runs on one cluster of three nodes and 36
generators, with TLS and a real 40 ms. Every job ran once and gave the right result.

| Gathered for | Added wait, p50 and p99 | Receipt, p99 | Against the order submitted, p99 |
|---|---|---|---|
| **250 ms** | **33.0 and 45.0 s** | 8.4 s | 47.1 s |
| 1 s | 33.4 and 49.5 s | 7.5 s | 51.4 s |
| 2.5 s | 36.0 and 47.9 s | 7.0 s | 48.7 s |

250 ms is the default. The three differ by no more than repeats of one shape did, so the delay matters little once there is one. On the same
cluster 0.2.0 added 24.9 s, in a run that was stopped after 40 s, which is a ratio of 0.55.

Not tried: atomic batches, pull consumers, and more than one account to spread the routes. The search was small, so a better shape may exist.
