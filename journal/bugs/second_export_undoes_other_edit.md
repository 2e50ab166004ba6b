# A second export undoes the first one's edit

Script: `second_export_undoes_other_edit`. Found by the independent check of the fixes for loads.

**How it shows.** Two operators export one version, and the first loads an edit. The second's file, with a higher serial, undoes it if both added to one record set, or if the first only deleted. It is a part of KL2.

**Cause.** Both files have one base. `LaterLoads` takes any addition to the same set for a new value, and guards no deletion.

**Still open.** The second file is the same as the first one edited again, which must load. The manual names these cases, and the script is in `checks/known`.
