# A saved `resume` did not count everywhere

It has no script. Found by the independent check of the fixes of restores.

**How it showed.** At headquarters a secondary with no key was still refused, and `primary add` and `resume` said that zones waited which answered. Before `resume`, `--explain` of a replica named an alarm that did not exist, and `restore` did not say that replicas miss.

**Cause.** These still asked whether the order had been published, or dated from before replicas waited.

**Fix.** They go by the saved order, and the texts name the wait of replicas.

**Test.** `UnknownSitesTest.aSavedOrderAdmitsASecondaryWithNoKey`. The texts have none.

**Cost.** One more field in the reply to `GET /v1/admin/resume`.

## What an independent check then tried

An independent check saw `resume` list a saved suffix as resumed here, and `primary add` ask its primary at once under a saved order. `restore` said that replicas miss. It did not try a secondary with no key, or `--explain` of a replica.
