# Pushed results delay a receipt

**Found by** a model that tested the relay.

**How it shows.** On a slow line, a receipt waited seconds behind two results of 2 MB.

**Cause.** Results of that size are pushed on the control connection.

**Fix.** Pushes had no window, so they waited in the line's own buffers, where nothing overtakes them. The node now keeps all but
256 KiB in its own queue, until the party's answers have shown a fast line. That costs a healthy connection one round trip, once,
and only for a result of over 256 KiB. The client waits that long for the rest of a result before it pulls.

The script's receipt took 7.2 s, and now takes 1.8 to 2.0 s in 12 runs. In one run each at a round trip of 100 ms, a result of 2 MB
took 0.86 s before and after, and 100 of 200 KB took 2.32 and 2.38 s. No byte came twice, there or on thin lines. No flood was measured.

**Rejected on paper.** A credit from the client cannot know the line's rate before the first result, so a command that runs one
job would always pull, at [several more round trips](../medium-results.md). A window that never ends would shrink whenever a flood
makes the client slow to answer, and outcomes would then overtake their pieces.

**Test.** `testing/regressions/relay/pushed-results-delay-a-receipt.py`.
