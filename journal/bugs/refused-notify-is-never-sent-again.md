# A refused NOTIFY was never sent again

Found by reading, as a lead of an independent check.

**How it showed.** In a test, a secondary that replied with an error, as one that is starting may, heard no more of that change.

**Cause.** `Notifier` took any error to mean that the secondary does not follow the zone.

**Fix.** A refused NOTIFY gets the same ten tries as an unanswered one, but no further rounds.

**Cost.** A secondary that does not follow a zone is told of each change up to ten times.

**Test.** `NotifierTest.oneThatIsRefusedIsTriedTenTimesToo`.
