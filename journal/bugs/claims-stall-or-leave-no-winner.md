# A fleet's claims stall, or leave no winner

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** Two workers' takes crossed while their frees were late, and both jobs ended as conflicts, although
neither had run. A sheet whose keys 500 workers had claimed and freed never ended. Nor did a keyed job on a worker that
had claimed and freed 4.2 million keys.

**Cause.** A take that still stands at a second look is a conflict, even if it has lost too. Mirrors keep freed claims
for good, and say nothing if an answer exceeds a datagram or a worker has 2²² names.

**Fix.** A worker whose take met a rival's goes on looking until its own free has been stored for 10 s, so the two meet
again with intents. A long answer comes in parts, which share its check. Only claims that are not free count towards the limit.

**Cost.** The true loser of such a collision hears of its conflict 10 s later. A rival whose free is later still does cause
a conflict, with nothing run. Mirrors still keep freed claims for good.

[The coordinator](../coordinator.md) has since replaced all this. It decides a race alone, and keeps nothing of a freed key, so
the script that stored 4.2 million freed claims went with the mirrors' limit.

**Tests,** in `testing/regressions/fleet/`: `two-takes-collide-and-both-lose.py` and `many-freed-claims-stall-a-sheet.py`.
