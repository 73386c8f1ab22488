# A journal trusted bytes whose sync had failed

**Found by** a model that made the fake disk drop a failed write as Linux does.

**How it showed.** After a failed sync and a restart, the worker read its last entries from the cache and counted them
as synced, though they were on no disk of its own. A mirror did the same with a new segment's header, and took it for
damage after the next power cut.

**Cause.** Linux marks the pages of a failed write clean, so the next sync succeeds without them. The fake disk had
treated a failed sync as a power cut, which hid that.

**Fix.** At each start, both write again all that no later frame or mark shows to be synced.

**Cost.** One more write at a start.

**Tests.** `an_entry_that_a_failed_sync_left_only_in_memory_is_written_again`, and
`no_crash_loses_what_was_confirmed_or_passes_for_damage`.
