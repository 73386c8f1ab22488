# A rotated key still started reagents where the relay dropped the news

- **Found by.** A model that tested fleets.
- **How it showed.** 12 s after `rotate-key`, the old key ran a reagent on a worker that had not been told.
- **Cause.** Neither a change of key nor an order counted as a restriction, so the coordinator did not find that worker behind.
- **Fix.** A batch names its roster's version. The coordinator gives no key until that has every change of key and every order, such as a
  cancel or a pause.
- **Tests.** `fleet/a-rotated-key-still-starts-reagents-where-the-relay-drops-the-news.py`, and the mutant `an-order-restricts-nothing`.
- **Cost.** After any of those, or a restart of the coordinator, a worker that is behind reads the roster before its next key.
