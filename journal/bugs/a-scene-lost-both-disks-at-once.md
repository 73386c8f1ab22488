# A scene lost both disks at once

**Found by** CI, and then in 3 of 60 runs on a busy machine.

**How it showed.** The outside check's scene `one_mirror` waited for good for its worker to have all its copies.

**Cause.** The scene is to lose each disk in turn. It restored the worker, and wiped the only mirror 60 ms later, while the worker was
still copying a result of 21 MB back. No whole copy was left anywhere, and the worker's status rightly said so, before and after.

**Fix.** The scene first waits until that status says that nothing is short of copies. It demands all that it did, and now also that
this report comes by itself and is true.
