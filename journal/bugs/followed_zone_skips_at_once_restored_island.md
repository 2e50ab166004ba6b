# A followed zone skips serials at a restored island

Script: `followed_zone_skips_at_once_restored_island`, in checks/known. Found by the independent check of the fixes for primaries.

Still open, with no attempt. Subscribers skip the serials that the primary gave during the move, and lose the earlier history, with no alarm. `Check.beginAsHandedOver` gives up at an island that was ever restored.

## A mend that was undone

5da60b4c began at the deed's serial if the deed was signed after the taker's restore. That compared two islands' clocks, and let a serial go back, so the bug is open again. `checks/mended/skewed_deed_takes_restored_island_back.py` shows that fault. A next attempt needs an order of events that no clock gives, such as the taker's epoch in the deed.

## What an independent check then tried

An independent check set the old island's clock 240 s ahead and restored the new island just after the move. It briefly served serial 1 again, after its lost life had served 4. With equal clocks it served only 4. The earlier code also served only 4.
