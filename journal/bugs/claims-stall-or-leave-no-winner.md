# A fleet's claims stall, or leave no winner

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** Two workers' takes crossed while their frees were late, and both jobs ended as conflicts, although
neither had run. A sheet whose keys 500 workers had claimed and freed never ended. Nor did a keyed job on a worker that
had claimed and freed 4.2 million keys.

**Cause.** A take that still stands at a second look is a conflict, even if it has lost too. Mirrors keep freed claims
for good, and say nothing if an answer exceeds a datagram or a worker has 2²² names.

**Open. A lead.** A loser could wait for the rival's free or its word that it won. Answers could be paged. A worker
could sign a floor under which its freed claims may be dropped.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `fleet/two-takes-collide-and-both-lose.py`
- `fleet/many-freed-claims-stall-a-sheet.py`
- `fleet/worker-with-four-million-claims-gets-no-answer.py`
