# What a user was given

A job with no key stops an identical request until its user has seen its end. Testers got a second run past that guard in three
ways. Seven places each inferred "seen", and two guessed the newest of several replicates by different orders.

## The rule

A job records the most that was asked of it: its end, its output, or its files. A caller reports what reached the user, and
`Core::note_given` alone compares the two. The command line reports nothing unless a reader took a byte, so `| head` counts and
a closed pipe does not. A pipe's buffer can still take bytes that nobody reads.

`--again` marks its rivals as seen in the commit that saves it. So one writer has at most one unseen job for a piece of work, and
any unseen job stops a repeat. No times are compared.

## Options that were not taken

These were judged by reading, and not built.

- **Park unseen jobs like open ones.** Every result that nobody looks at would then keep a row for good, which each roll copies.
  With rivals retired, the newest record in history is already the right one.
- **Read back through all of a work's records.** A job that runs every minute would read its whole past each time.
- **Never count `status` or `jobs`.** Scripts that submit and then poll follow the guide, and would have stopped.

Replicates that an earlier release made are not retired, so an older one can still hide a newer in history. Its mark for "not yet
printed" now reads as "not yet saved", which can only refuse once too often.
