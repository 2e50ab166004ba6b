# A name that was deleted while hidden is sent after a move

Script: `publish_after_move_sends_deleted_name`, in `checks/known`. It has no id. Found by the independent check of the second mends for moves. It is open.

**How it shows.** A zone gets a private name, moves and is hidden. Its new island deletes the name and publishes the zone. The old island then sends its tail, with that name, into an absent subscriber's files.

**Cause.** Any list that shows the zone clears `Partings.isWithdrawn`.

**Left to try.** Release such a tail only if the new holder can go on from it.
