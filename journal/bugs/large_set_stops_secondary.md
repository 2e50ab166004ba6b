# A set of over 64 KiB stopped a BIND secondary

Script: `large_set_stops_secondary`. Found by the independent check of the clients.

**How it showed.** An update gave one name 70 TXT records of 1 kB. BIND failed every later transfer with "ran out of space".

**Cause.** A record and a name were bounded, but not a set.

**Fix.** In a zone that `secondary add` covers, `LargeSets` refuses an update, a load or a `zone add` that takes a set past BIND's limit.
Refusing it in every zone would lower the stated 16 MiB for a name, and end long lists of services that are read over HTTP. A set that is already past may go on growing, since its secondaries either take it or have stopped.

**Cost.** Secondaries that would take such a set get none either.

**What is left.** A set still stops BIND if it came before `secondary add`, from a primary, or from another island. `checks/known/earlier_large_set_stops_secondary.py` shows the first.
No mend was built. A transfer that left the set out would give a wrong zone, and an island cannot refuse what its origin has confirmed. Refusing `secondary add` would not make BIND follow, and would need a scan of every zone that it covers.

**Test.** `UpdaterTest.aSetCannotOutgrowAMessageInAZoneWithASecondary`.

## What an independent check then tried

An independent check saw the update refused, and BIND follow. Such a set that 0.5.0 had taken survived a kill and an upgrade. `zone add` refused the gateway's own export of a zone with such a set, even with `--force`.
