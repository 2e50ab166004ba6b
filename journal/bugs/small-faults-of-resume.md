# Two small faults of the orders after a restore

They have no scripts. Found by the checks of the fixes of restores. Neither fix costs anything.

| how it showed | cause | fix | test |
|---|---|---|---|
| `serve-stale` was refused at a rebuilt island, though the replica then came and waited. | It needed the origin's feed. | Before `resume` it takes any other island. | `RepairTest.serveStaleIsTakenBeforeAnyReplicaIsHere` |
| `resume depot. --no-wait` said that it was only saved, and advised `--no-wait`. | The reply told whether any order was saved. | It tells of this order. | `UnknownSitesTest.anOrderThatDoesNotWaitIsNotCalledSavedBesideOneThatIs` |
