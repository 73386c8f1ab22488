# A sheet waited for a definition that it had never run

- **Found by.** A model that read the code of pins. No release had pools.
- **How it showed.** Every member was reloaded with a changed task, and a sheet was sent at once. It waited for good for a member with the old definition.
  So did a sheet whose status advised a reload for its `covers`, once that advice was followed.
- **Cause.** The pool pins a sheet when it places the first row, and hears of a reload up to 2 s late. The pin stayed although every row was handed back.
- **Fix.** A pin goes when its last placed job comes back, unless any of the sheet's jobs has ended. A restart of the pool in between still keeps it.
- **Tests.** The stories in the simulator's `pools/scripted/versions.rs`, and `pool/a-sheet-waits-for-a-definition-that-never-ran.py`.
