# A changed TSIG secret silenced NOTIFY

Script: `rotated_key_silences_notify`. Found by trials of public bug reports.

**How it showed.** A key's secret was changed in the secrets file and at the secondary. NOTIFY was still signed with the old one, and nothing said so.

**Cause.** `secondary add --key` copies the secret into the log, and a rejection counted as a reply.

**Fix.** After a rejection, `Notifier` tries the secret that the secrets file has under that name now. The stored one goes first, because it may have been given with the command and only share its name, and because the secondary may not have been changed yet.

**Test.** `NotifierTest.aRejectedNotifyIsSignedWithTheSecretThatItsKeyHasNow` saw only the old signature without the fix.

**Cost.** Each NOTIFY to such a secondary goes twice until `secondary add` is repeated. A primary's key has the same copy, but its failure raises `transfer-failed`.

## What the independent checks tried

The independent check read the change and ran the script. The secondary rejected one NOTIFY, and reached the new serial.
