# An upgrade before `resume` left replicas on show

**How it showed.** An island was restored by 0.5, and upgraded before `resume`. Its alarm then said that it served no replica, but it did until each replica's next change.

**Cause.** `SerialGuard` judges every replica when the wait changes. Under 0.5 the wait barred none, and the upgrade does not change it.

**Fix.** A stored mark says that the replicas have been judged for a wait. The first entry that finds the island waiting without that mark judges them all.

The first plan was to put off the switch until `resume`. But the earlier program decides on the switch, so that needs a new build of it, and the island would go on showing the replicas meanwhile.

**Tests.** `InheritedWaitTest`, and `checks/mended/upgrade_before_resume_shows_replicas.py`.
