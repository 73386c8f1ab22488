# An expired left change blocked all others

- **Found by.** A model that kept a coordinator off for eight days, with one change left for it.
- **How it showed.** Later changes failed with "another change came first", before and after the coordinator's return.
- **Cause.** A home tried its left edits as if none had expired, and so found no place for one that was made without the expired edit. It
  gave that edit up on the coordinator's word, but read it back from its own file and from the mirrors.
- **Fix.** An edit that had expired when the coordinator last answered is dropped, however it comes back. Until then, an edit stays if it
  has a place either with or without those that expired before the newest was made.
- **Tests.** `fleet/expired-left-change-blocks-all-others.py`.
- **Cost.** None.
