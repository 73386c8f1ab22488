# Inputs of many small files took the room that a running reagent was promised

**Found by** a model that tested large results.

**How it showed.** 55,000 files of 100 bytes were counted as 7 MB and took 225 MB.

**Cause.** The account knew only the archive's length.

**Fix.** Unpacking first counts blocks of 4 KiB from the listing. If they pass the job's promise, it writes nothing, and
the job asks for that room. Files from other jobs are counted in the same way.

**Cost.** The listing is read twice. Inodes are still not promised, and a task's next result is still judged by its last
archives' lengths.

**Tests.** The story `inputs_of_many_small_files_wait_for_the_room_of_their_blocks`, and
`testing/regressions/results/small-input-files-take-a-runs-room.py`.
