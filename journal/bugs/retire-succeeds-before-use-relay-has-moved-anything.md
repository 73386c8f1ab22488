# `worker retire` succeeds before `--use-relay` has moved anything

**Found by** a model that tested the known bugs.

**How it showed.** A lab ran both commands, which exited with 0, and wiped its machines. The relay had nothing.

**Cause.** The proof of a stop asked only the present members, and did not compare them with the settings.

**Fix.** The proof also waits until no member, and no former one with left items, is a mirror that the settings have dropped. If that makes
no progress for 30 s, the command fails and says that the old mirrors are still needed.

**Test.** `testing/regressions/known/retire-succeeds-before-use-relay-has-moved-anything.py`.
