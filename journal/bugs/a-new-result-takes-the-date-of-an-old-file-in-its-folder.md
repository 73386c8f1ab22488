# A new result took the date of an old file in its folder

- **Found by.** A model that reviewed the fixes of the client.
- **How it showed.** A new job was saved beside an empty `DONE` from a month ago. Its files were dated a month back, before their input.
- **Cause.** [An earlier fix](a-resumed-fetch-makes-an-index-older-than-its-data.md) took any identical file for one of the same fetch.
- **Fix.** New files get the present time, and the later ones that are in place move forward with them.
- **Cost.** Such a file's time changes. Where it cannot be set, as for another account's file, the order
  is kept by dating the new ones back, as before.
- **Tests.** `client/a-new-result-takes-the-date-of-an-old-file-in-its-folder.py`.
