# An edit by an administrator of the last release let the mirrors serve a person again

Found by a model that tested the fixes to fleets.

- **How it showed.** With the worker off, Bob lost his last grant, and the mirrors refused him. An administrator who had ddc48bfc then invited somebody.
  Bob downloaded his result, until the next edit by a later release.
- **Cause.** A mirror went by its newest bulletin, and ddc48bfc writes no [list of each person's workers](mirrors-serve-a-person-whose-last-grant-was-taken-away.md).
  Nor does any release, if the bulletin has no room for it.
- **Fix.** A mirror keeps the last bulletin that has a list, in a slot that only its peers read. An empty list is now written too, so that it differs from none.
- **Rejected.** Leaving that bulletin among the live ones. Administrators would never see the mirrors level, and its left revocations would count for ever.
- **Cost.** A mirror cannot read an edit that has no list, which may have given the grant back. That person then waits for the worker, or for the next
  edit by this release. 0.5.0 also leaves the list out if everybody may use every worker.
- **Test.** `fleet/an-edit-by-the-last-release-lets-the-mirrors-serve-a-person-again.py`.
