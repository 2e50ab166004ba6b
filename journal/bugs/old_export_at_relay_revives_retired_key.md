# An early export at a relay made retired keys good again

Script: `old_export_at_relay_revives_retired_key`. Found by the check of the fixes to keys and plans.

**How it showed.** A relay that had had a later export was given one from before the first order. It listed only the retired keys, cut both islands off, and talked to the holder of a retired key.

**Cause.** Such a file has no versions, so `RelayDirectory` took its entries for an operator's edits.

**Fix.** An entry with no version is outdated if the relay knows a later version and the entry lists a key that `RetiredKeys` has for that party. A take-back export has a newer version, and still counts.

**Test.** `OrdersTest.aRelayTakesBackAKeyThatItsLastFileHadTooButNoOlderOne`, its last step.

**Cost.** A key cannot be taken back by editing a file with no versions; that needs an export. The relay recognises only the last eight keys of a party that it has itself seen go.

**An independent check reports:** "after both islands rotated and retired keys I gave the relay a later export, then one from before the first order, then restarted it, and updates passed each time."
