# A name that was deleted while hidden was sent after a move

Script: `publish_after_move_sends_deleted_name`, in `checks/mended`. It has no id. Found by the independent check of the second mends for moves.

**How it showed.** A zone got a private name, moved and was hidden. Its new island deleted the name and published the zone. The old island then sent its tail, with that name, into an absent subscriber's files.

**Cause.** Any list that showed the zone cleared `Partings.isWithdrawn`. An old island that never heard of the `hide` sent the tail too.

**Fix.** A tail belongs to a `Strand`, which ends when the zone is listed with other records than it left a list with. The holder's list says where its strand began, and a tail of another is not sent. The same rule replaces the one for own zones.

Comparing the holder's first sequence with the tail's last was judged too weak. After a second move, the first origin cannot see a gap between its tail and the next.

**Test.** `PartingTest.noTailIsSentOfAZoneThatChangedWhileItsNewIslandHidIt`.

**Cost.** Eight bytes in a list for each first copy. A zone that is added from another file, or at a raised serial, gets no tail. A holder that runs 0.5 or has dismissed all followers names no strand, so there a `hide` counts only if it was heard.

## What an independent check then tried

An independent check ran the script, and a variant in which the old island was cut off during the `hide` and the new one was then killed. The deleted name did not reach the subscriber's files in either.
