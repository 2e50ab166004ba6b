# `upgrade` took the last 0.7 for the newest program

`StoredLabSwitchIT` failed once, with the sample of 0.7: `upgrade` ended with "Connection refused".

**Cause.** The last 0.6 carries the order out, and does not know the header of the last 0.7. So it took such a gateway to be done, while that was about to close its port for the switch to format 8. The command could fail, or return too early.

**Fix.** The newest program now runs the last 0.6 as a child, and waits before and after it until no gateway that answers has that header. A new pin of 0.7 with an older header lost: the commands of 0.7.0 would take it for the last 0.6.

**Left.** The child asks for the island's name just after it has seen the last 0.7 answer. If every port closes in that moment it still fails, though the switch goes on.

**Test.** No deterministic one. `StoredFolderIT` and `PackageIT` use the island as soon as the command returns. `StoredLabSwitchIT` and `StoredBackupIT` now wait for an unasked switch before they give the order.
