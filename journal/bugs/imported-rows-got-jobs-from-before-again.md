# After an upgrade, rows got their jobs from before `--again`

An earlier release's runs are worked out from its requests, by when they were made. Rows with large inputs are sent in
turn, and a few chance to be saved in one millisecond. Those were taken for a sheet, which shared more rows with the real
one than the single rows of a later `--again` did. So `--resume` gave 6 of 60 rows their older jobs. No release had this.
Each request with an upload or a source is now a run of its own (`client/sheets-of-an-earlier-release-keep-their-jobs`).

**Still open:** if that `--again` was cut short before the upgrade, its unsent rows get their older jobs
(`client/again-cut-short-before-an-upgrade-gets-older-jobs`). The mark of an open run goes by a sheet's text, which plates of
one template share, so running every row that the marked run lacks could repeat another plate.
