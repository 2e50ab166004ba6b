# Some work is done in one step that holds up updates

K73, from the project's own records. **Partly fixed.** Updates are applied only between log entries, so any long entry holds them up.

**Fixed.** A first copy from a primary [now comes in parts](first_copy_past_512_mib_is_refused.md).

**Open, and not tried.** Gathering a huge zone list, opening a session, an order about every zone, and an edit of a 16 MiB name. One name's edits stay in one piece because its rules are judged on the whole set.

**Test.** `zone.journal.KnownBugsTest.anEditOfAHugeNameIsCutIntoPieces` is expected to fail. So is `LongListTest.anOrderAboutEveryZoneIsCarriedOutInSlices` (`order-about-every-zone`), where one log entry hides 6,000 zones. Both count the work in one entry, and do not time it. Gathering a list and opening a session have no test.
