# A rebuilt coordinator trusted its mirrors, and a key ran again

- **Found by.** A model that read the known issues against the code.
- **How it showed.** The coordinator's host was rebuilt from mirrors that all hid its last entries. A key that a worker had spent then ran on another.
- **Cause.** Only a gap began a census, and mirrors that agree show none. Yet the worker that ran the key still had it.
- **Fix.** A host whose disk is new, damaged or old begins a census. Its journal remembers that the disk went back until that is committed.
- **Tests.** `fleet/a-rebuilt-coordinator-trusts-mirrors-that-hide-a-key.py`, and the story `a_host_whose_disk_went_back_asks_every_worker_although_its_mirrors_agree`.
- **Cost.** After such a start, reagents wait until every worker has uploaded its keys or is given up. An idle worker calls only every 30 s, which
  failed `fleet/restored-backup-leaves-the-fleet.py`, so the host now calls each worker first.
- **A second round.** The story ran the key twice once its timing changed. A restored disk that bid for a term before its first copied entry came took
  that entry's term for one of its own, and so for a power cut's loss. It now compares with the term that it had when it was opened.
- **What remains.** A snapshot from the host's last term, or a crash between that bid and that entry, passes for a power cut. [Restored files do not](a-recent-backup-of-a-coordinator-passes-for-a-power-cut.md).
  Such mirrors can also hide the host's own keys, and a worker of which no other has heard.
