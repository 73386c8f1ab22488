# A Python call takes its paths from a later working folder

**Open.** Found by a model that tested clients.

**How it showed.** After a `chdir` during a call, a keyed job succeeded on another sample's input, and `fetch` saved in another folder.

**Cause.** A background task resolves relative paths.

**Towards a fix.** Untried: set `Spec::dir`, and make the folder of `fetch` absolute, at the call.

**Test.** `connectors/a-python-call-takes-its-paths-from-a-later-working-folder` is expected to fail.
