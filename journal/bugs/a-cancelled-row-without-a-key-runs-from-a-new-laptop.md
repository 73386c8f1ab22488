# A cancelled row without a key ran from a new laptop

- **Found by.** The model that fixed this for rows with keys.
- **How it showed.** A row's cancel was left while its worker was off, and its user's identity was then replaced. The sheet's
  repeat ran that row.
- **Cause.** A hold was passed on only by key. A repeat could also be accepted before the worker had read the cancel.
- **Fix.** A request without a key is known by its user's name and its content. Every new job with both is held, since a sheet may
  have equal rows, until one of them is released. A name that has had another key gets no new job while left cancels may be
  unread.
- **Cost.** An equal row that is still wanted waits for `release` too. Such a user's first receipt after a start waits for the
  mirrors' left items.
- **Tests.** `fleet/a-cancelled-row-without-a-key-runs-from-a-new-laptop.py`, and the story
  `a_replaced_keys_left_cancel_holds_every_repeat_without_a_key_until_one_is_released`.
