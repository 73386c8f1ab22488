# One encapsulation for a session, one signature for a batch

## The problem

The first design sealed and signed each request alone and signed each receipt and outcome alone. With
the library timings that we began with (hybrid seal 109 µs, open 130, sign 25, strict verify 53) that is
473 µs a job. A bare loop of those steps and one spawn reached 20,800 jobs/s on 32 cores, before any
networking. The goal needs about 22,000 with all of it, so this could not be tuned away later.

## What we chose

- **Sessions.** A client encapsulates once for each worker and signs the transcript. Then both sides use
  AES-GCM. The first call already carries requests, so it costs no round trip.
- **Merkle signatures.** One signature covers up to 256 bodies, and each body carries its path. An
  outcome still verifies alone, and is stored with its path, so it stays byte-identical.

## What followed from it

- **The reply key left the request.** It was there so that only the sender could read the answer. An
  authenticated session does that, and it also lets another machine with the same identity collect.
- **The card is not signed.** Only the worker can derive the session key, and the card repeats the
  client's number, so it is authentic and fresh. Nobody needs to show a card to a third party.
- **A retry needs no public-key work.** The session proves who asks, and the job ID is a hash.
- **Loss shows as a gap.** Replies have counters, so a client asks only for what it missed.

## Rejected

- **Counter nonces.** They save 12 bytes. But the relay can replay an opening to a restarted or cloned
  worker, which then has the same key and a counter at zero. A salt for each acceptance fixes that, but
  not a virtual machine cloned with its memory. Nonces come from the kernel for each message.
- **Ed25519 batch verification** (21 µs against 53). It accepts small-order keys that the strict check
  rejects, so two parties could disagree about one signature.
- **A MAC in place of the request's signature.** It would be faster, but a proof would no longer show
  who asked for the job.

## The price

A lone job pays more than before: one more signature and verification, for the opening. A path adds up
to 272 bytes to a statement. A worker keeps up to 32,768 sessions, and a replayed opening that it has
forgotten costs it one decapsulation and one verification.
