# `fleet resume` could not take back a pause of a worker that was off

- **Found by.** A model that tested the real programs.
- **How it showed.** `fleet pause` succeeded, `fleet resume` exited with 1, and the worker came back paused.
- **Cause.** A resume names a pause's ID, which the worker drew only when it obeyed the pause.
- **Fix.** An ordered pause has its order's ID, and a worker skips one that was taken back before it heard of it. If it replaces a pause, such as
  that of somebody at the instrument, it still gets a random ID, since the administrator may not have seen that one.
- **Tests.** `history/fleet-resume-does-not-wait-for-a-worker-that-is-off.py`, and the story `taking_back_an_order_unseen_ends_no_other_pause`.
- **Cost.** A worker of the last release stays paused, as before.
