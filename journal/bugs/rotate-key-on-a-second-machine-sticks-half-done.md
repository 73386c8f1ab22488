# `rotate-key` on a second machine stuck half done

**Found by** a model that tested access.

**How it showed.** It moved one worker, and a fleet's worker then refused for good. Neither machine could reach the results.

**Cause.** That home lacked the fleet's file, and so could not tell the coordinator.

**Fix.** Before anything moves, each worker of an unknown fleet is asked whether its roster has this identity. If so, the command
refuses, and says what to copy.

**Test.** `testing/regressions/access/rotate-key-on-a-second-machine-sticks-half-done.py`.

**Cost.** None known.
