# `fetch` into a replaced folder said that it had saved

**Found by** a model that tested the clients.

**How it showed.** The folder was renamed and made anew during a download. `fetch` exited with 0 and collected the
result, and the folder was empty.

**Cause.** Files are written through a descriptor of the folder, which followed the rename.

**Fix.** At the end, the path must still lead to that folder.

**Test.** `testing/regressions/client/fetch-into-a-replaced-folder-says-saved.py`.
