# A handover during an upload loses a left job

**Found by** a model that tested results.

**How it showed.** A node was drained while `submit --leave` uploaded an input. The job was confirmed with its input on one member, and the
next new disk lost it. Other uploads were refused for room, or never ended.

**Cause.** The client counted the upload in the old set, and the request in the new one. The survey after the handover passed over the
input, which was not whole yet, and nothing began another.

**Fix.** An upload counts only if the request is then kept in the same set. Otherwise the client announces it again, as it also does every 2
s during an upload. For earlier clients, a mirror also surveys again when an input that was announced before its last survey becomes whole.

**Test.** `testing/regressions/results/a-handover-during-an-upload-loses-a-left-job.py`.
