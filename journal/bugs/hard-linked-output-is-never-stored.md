# A result with a hard link was never stored on a disk that had room for it

**Found by** a model that tested large results.

**How it showed.** The job waited for room with nothing that could go, and held up later reagents.

**Cause.** A file with several names never gave its blocks back.

**Fix.** It does so at its last name, if the archive has all of it under every name.

**Cost.** One more look at each file of a result that has such links.

**Tests.** `a_file_whose_names_are_all_in_the_result_gives_its_blocks_back_at_the_last`, and
`testing/regressions/results/hard-linked-output-is-never-stored.py`.
