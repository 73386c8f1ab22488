# The outside check queues behind its own record

**Found by** the model that led the work, in a full CI run on a busy machine. It is a bug of the test.

**How it showed.** Faults that take seconds came seven minutes apart. The load went on meanwhile, wrote 41 GB, and
ended with a client that could not get its home's lock in time.

**Cause.** A dump of the checker's threads showed 444 of them waiting for the record's lock. Its holder had to win the
interpreter's lock back after each write, and one fault's thread held that to search 2 MB of starts every 2 ms.

**Fix.** The record is appended to without a lock, and that thread searches only what is new. The load, the faults,
their limits and the rules are unchanged. On the same busy machine, the load and its check then took under 5 minutes.

**Wrong guess.** That lookups of lookalike keys held the homes' locks. The record showed sheets taking under a second.
