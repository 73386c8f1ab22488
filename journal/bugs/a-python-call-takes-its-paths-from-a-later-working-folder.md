# A Python call takes its paths from a later working folder

Found by a model that tested clients.

**How it showed.** After a `chdir` during a call, a keyed job succeeded on another sample's input, and `fetch` saved in another folder.

**Cause.** A background task resolves relative paths.

**Fix.** The call itself notes the working folder. A first draft gave the input `.` that folder's name, so that a repeat of a key would have been a conflict.

**Test.** `connectors/a-python-call-takes-its-paths-from-a-later-working-folder`.
