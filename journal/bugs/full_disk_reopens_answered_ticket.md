# A full disk reopened an answered ticket

Script: `full_disk_reopens_answered_ticket`. Found by the check of the cluster's core.

**How it showed.** While a gateway recovered from a full disk, an answered ticket gave 202, and its inbox was empty.

**Cause.** The store went back to its checkpoint and the log was replayed. The fence kept its later view and let reads pass, and `TicketReader` took that as proof that the store was current.

**Fix.** Each of its reads of the store first checks that the state has reached the newest view, and otherwise refuses.

**Test.** `AnsweredTicketsTest.aStoreThatIsBehindTheNewestViewIsNotRead`. Without the fix the ticket is shown as pending.

**Cost.** Tickets and inboxes give 503 during the replay: 471 of about 31,000 reads in the script.

## What the independent checks tried

The independent check ran the script again, and looked for false refusals. Three gateways gave none in 4,462 reads of a ticket and an inbox during 321 updates, some of 20,000 records.

## An update was refused after the disk had room again

The script later failed in another way. With room on the disk and no alarm, an update got "such a command has just failed".

**Cause.** `Quarantine` inferred a failed command from a restore in the middle of an entry. A write that fails on a full disk leads to such a restore too. Updates were then held for nine times as long as the replay had taken.

**Fix.** `Applier`, which tells a command's failure from the disk's, now says so. Nothing is inferred.

**Test.** `FailedCommandTest.aCommandThatMetAFullDiskIsNotHeldAfterwards`. Without the fix its last update is refused. The first version of the test passed on 0.4.0 too, since a replay takes no virtual time. It now stalls the replay for a second.
