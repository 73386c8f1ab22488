# A finished result took its room twice while it waited for the line

A run that outgrew its `reserve` could then fail for lack of space, although it fitted under 0.4.0.
`testing/regressions/segments/a-finished-result-takes-its-room-twice.py` tests that with three mirrors and with one.

**Cause.** What had not left by a task's exit was sealed beside its files, and those copies could take all the room that was promised to nobody.

**Fix.** The copies of all finished results share 1/64 of that room. Beyond it, a result is stored as on a tight disk. With two holders, its folder
is synced and each copy makes way once a quorum has it, though it may always have 16 MiB of them. With one, it becomes one blob. That [stays beside its files](../holes-after-a-quorum.md#what-it-costs) while there is room,
so with one mirror a run that outgrows its `reserve` still cannot have that room.

Sealing in place is not the default, since it sends again what has left early. [Streaming](../streamed-segments.md) the rest would take no room,
but a stream that finds changed bytes would have to lead to a new survey. That was not built.

**Cost.** Copies that made way are sealed again after the outcome. With `bench/results.py` on a 4 GiB tmpfs and a busy machine, 400 MB were saved
1.7 and 1.0 s after the task's stop, against 3.2 and 1.3 s before. With one mirror, a result over the share gains nothing by leaving early. That was not timed.

**Limits.** A run that outgrows its promise cannot have the share itself. With one mirror, a result of over 20 GiB, which cannot be one blob,
still gets all its copies just before its outcome if they fit.
