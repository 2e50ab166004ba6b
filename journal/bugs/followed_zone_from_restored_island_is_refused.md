# A followed zone from a restored island is refused

Script: `followed_zone_from_restored_island_is_refused`, in checks/known. Found by the independent check of the fixes for primaries.

Still open, with no attempt. The new island raises `primary-behind`, and the zone misses. The likely cause is that `OwnSerials.handOver` raises the serial to the floor for a followed zone too.

## A mend that was undone

5da60b4c left a restore's floor out of the deed of a followed zone that its primary had confirmed. That let a serial go back, which is worse than the refusal, so the bug is open again. `checks/mended/moved_followed_zone_loses_restores_floor.py` shows that fault. A next attempt could carry the floor apart from the serial, and apply it only at `primary remove`.

## What an independent check then tried

An independent check found that the move now works, but that the lost floor lets a serial go back. The old island's lost life had numbered the zone up to 5. After `primary remove` and an update, the new island gave 2. Without the move the zone leapt. The earlier code refused the move.
