# A left cancel was forgotten after a move on a full disk

- **Found by.** A model that tested the known bugs.
- **How it showed.** The worker read the cancel, could not record it, and changed its mirrors. At its next start the former mirror was down,
  and the reagent ran.
- **Cause.** Any lack of room let the members change with cancels unrecorded.
- **Fix.** A full disk no longer does. If only the mirrors lack room, left cancels are recorded first, in the room that they keep for ending
  jobs.
- **Tests.** `known/a-left-cancel-is-forgotten-after-a-move-on-a-full-disk.py`, and the mutant `a-full-disk-moves-before-left-cancels`.
- **Cost.** A worker with a full disk and a left cancel keeps its mirrors until it has room.
