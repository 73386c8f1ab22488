# An included file behind two links could be replaced by any account

**Found by** a model that checked the manual's promises.

**How it showed.** A link passed through a folder with mode 777, and another account's task ran.

**Cause.** Only the folders above the typed path and the final target were checked.

**Fix.** Every folder in which a name is looked up is checked.

**Cost.** None.

**Tests.** `an_open_folder_is_found_between_two_links`, and
`testing/regressions/promises/an-include-behind-two-links-can-be-replaced-by-anybody.py`.
