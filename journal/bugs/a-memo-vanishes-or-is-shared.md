# A memo vanishes, is shared, or is missed in a container

**Found by** a model that ran nodes as hosts do. Release 0.4.0 has all three.

| How it shows | Cause | Fix |
|---|---|---|
| After a logout, a restart passes for a reboot, and a restore of a worker and its only mirror runs a reagent again. | logind's `RemoveIPC` deletes the account's files in `/dev/shm`, and the process went on writing to a deleted one. | A mirror or worker looks at each write, and while idle, and makes the file again. |
| Containers that each have their volume at `/data` take their stores for restored. | The memo was named for the folder's path. | It is named for the mirror. A second memo, named for the node, shows that another store has stood in. |
| Each start of a container counts as a reboot. | The name held the boot's ID, which a container may change or hide. | The ID is used only where the memo does not lie on a tmpfs. |

A name for the mirror also made it needless to drop the memo of a mirror's earlier folder.

**Tests,** in `testing/regressions/relay/`: `removeipc-takes-the-memo.py`, `containers-with-one-path-share-a-memo.py` and
`a-new-boot-id-in-a-container-passes-for-a-reboot.py`.
