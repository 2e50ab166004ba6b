# A restart while a zone is hidden skips serials

Script: `restart_while_hidden_skips_serials`. Found by the independent check of the fixes for loads.

**How it shows.** While a subscriber's link is down, a zone gets updates and is hidden. Its origin restarts, and publishes it unchanged. The subscriber then takes a fresh copy, and lacks the serials between.

**Cause.** Not confirmed. The restarted gateway may no longer know that the link is silent, and so queue a heartbeat without the zone.

**Still open.** No fix has been tried. The script is in `checks/known`.
