# A rebuilt coordinator trusted its mirrors, and a key ran again

- **Found by.** A model that read the known issues against the code.
- **How it showed.** The coordinator's host was rebuilt from mirrors that all hid its last entries. A key that a worker had spent then ran on another.
- **Cause.** Only a gap began a census, and mirrors that agree show none. Yet the worker that ran the key still had it.
- **Fix.** A host whose disk is new, damaged or old begins a census. Its journal remembers that the disk went back until that is committed.
- **Tests.** `fleet/a-rebuilt-coordinator-trusts-mirrors-that-hide-a-key.py`, and the story `a_host_whose_disk_went_back_asks_every_worker_although_its_mirrors_agree`.
- **Cost.** After such a start, reagents wait until every worker has uploaded its keys or is given up. An idle worker calls only every 30 s, which
  failed `fleet/restored-backup-leaves-the-fleet.py`, so the host now calls each worker first.
- **What remains.** Such mirrors can still hide the host's own keys, and a worker of which no other has heard.
