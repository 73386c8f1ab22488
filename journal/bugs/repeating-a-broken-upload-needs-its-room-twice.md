# Repeating a broken upload needed its room twice

- **Found by.** A model that tested the real programs.
- **How it showed.** In a home with room for one sealed copy of an input, repeating a keyed command failed with `No space left on
  device`.
- **Cause.** Inputs were sealed before the plan found the pending request.
- **Fix.** They are first compared with that request's hashes, and the draft is planned with its blob. Such a draft can only be a
  repeat, since the blob goes with the first request. If it would be a new request, the inputs are sealed as before.
- **Cost.** If another process gets the first request refused between that trial and the save, the command fails and says to
  repeat it.
- **Tests.** `client/repeating-a-broken-upload-needs-its-room-twice.py`.
