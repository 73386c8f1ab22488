# A power cut hid a whole result from the survey

A blob's file loses its `.part` once every piece is synced, and that rename is not synced. After a power cut the mirror
listed such a file as unfinished until something read it. A survey passes over a blob that no mirror has whole, so if this
was the last copy, or both had lost their names, nothing was repaired and the all-clear came. The next disk took the result.

The simulator's story of an absent worker found it in 23 of 400 seeds. A mirror now scans, as it starts, each partial file
that has its last piece. Syncing the rename would have cost every upload another commit of the file system, and scanning
every partial file would hold up a start for as long as the largest upload takes to read.
