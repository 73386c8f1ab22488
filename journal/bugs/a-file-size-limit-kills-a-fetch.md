# A limit on a file's size kills a fetch without a word

**Found by** the model that fixed [this for workers](a-file-size-limit-stops-the-worker.md), and reproduced on real
processes by another.

**How it shows.** Under `ulimit -f`, the fetch of a larger result died of SIGXFSZ.

**Cause.** The client leaves that signal as it is. With the signal ignored, it gives a clear error.

**Fix.** A user's commands catch the signal, so the write fails and they say why.

**Test.** `testing/regressions/field/file-size-limit-kills-a-fetch.py`.
