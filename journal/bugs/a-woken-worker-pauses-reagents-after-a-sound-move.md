# A woken worker pauses reagents after a sound move

**Found by** a model that tested the core.

**How it showed.** A workstation slept while two of its nodes were retired, and woke with a gap.

**Cause.** There were two. It judged the newcomers by answers from before they were filled. And its two links come up in turn, so a new link
ended the search for a later set too soon.

**Fix.** It forgets such answers when it follows the mirrors' handover. A gap also waits for the search, a majority that answers, or a
commit. `relay/nodes-drain-while-workers-sleep.py` shows the second cause.

**Test.** `testing/regressions/core/a-woken-worker-pauses-reagents-after-a-sound-move.py`.
