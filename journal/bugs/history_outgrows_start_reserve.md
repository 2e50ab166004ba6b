# The history outgrew the reserve for a start

An independent check of 0.5.0 found it. Script: `history_outgrows_start_reserve`.

**How it showed.** A gateway restarted on a full disk, gave up its reserve, and still ran out of room.

**Cause.** A start files the history since the checkpoint again, while the effects hold the old files. The reserve counted only write-ahead files.

**Fix.** It counts those value files too, whatever wrote them, so a subscriber's history is covered. It grows as far as there is room, and shrinks once it is 64 MiB too large. A start also gives it up if it needs more than is free, which was a lead.

**Test.** `StartReserveTest`. It fails without the fix.

**Cost.** The history since the last checkpoint takes its room twice.

**What is left.** The reserve is sized every 10 s, so a burst just before the disk fills can outrun it. It does nothing for inodes or a quota. [A start with no reserve left](k76-start-on-a-full-disk.md), KC5, is still open.

## What an independent check then tried

An independent check ran the script, and again with 2,500 updates of sets of 1,500 addresses. Both times the gateway restarted on a full disk and gave the last serial. It did not try a subscriber's history.
