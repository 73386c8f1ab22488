# A journal's nonces can repeat

**Found by** a model that read the code. Nobody has seen it happen.

**Cause.** An entry's nonce was random, under one key for the worker's life. A machine that is resumed twice from one snapshot can draw the same
bytes for two entries, and random nonces are good for only about 2³² entries.

**Fix.** The nonce is a hash of random bytes, the key and the entry. The key changes every 2³⁰ entries. The first key and the layout are unchanged, so
earlier journals open as they are. One would have needed 34 years at a commit a second to reach the second key.

**Cost.** Each entry is hashed once more, which was not timed.

**Tests.** `two_entries_never_share_a_nonce_even_if_the_random_bytes_repeat` and `the_key_changes_before_it_is_worn_out`.
