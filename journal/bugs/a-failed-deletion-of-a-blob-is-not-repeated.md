# A failed deletion of a blob is not repeated

If its disk gave an error while the worker deleted a result or an input, the worker logged that and forgot the file. The sealed bytes then
kept their room until a later start. The simulator's story of shared inputs found it in one seed of 400.

The blob manager now tries again each minute, unless the blob has come into use meanwhile. The test is
`a_deletion_that_the_disk_refuses_is_tried_again`.
