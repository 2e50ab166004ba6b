# A relay ignored the export that took an island back

Script: `relay_ignores_take_back`. Found by the check of the operator's tools.

**How it showed.** Earth was restored from before a rotation and taken back. The relay was given the export, and went on listing only the lost key.

**Cause.** `RelayDirectory.take` applied only entries that differed from the last file. The restored key was the one in that file.

**Fix.** It also applies an entry whose version in the file is later than the directory's. An old file has no such version. For one with no versions at all, see `old_export_at_relay_revives_retired_key`.

**Test.** `OrdersTest.aRelayTakesBackAKeyThatItsLastFileHadTooButNoOlderOne`. Without the fix, the relay kept the lost key.

**Cost.** Nothing.
