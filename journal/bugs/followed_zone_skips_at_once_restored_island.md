# A followed zone skips serials at a restored island

Script: `followed_zone_skips_at_once_restored_island`, in checks/known. Found by the independent check of the fixes for primaries.

Still open, with no attempt. Subscribers skip the serials that the primary gave during the move, and lose the earlier history, with no alarm. `Check.beginAsHandedOver` gives up at an island that was ever restored.
