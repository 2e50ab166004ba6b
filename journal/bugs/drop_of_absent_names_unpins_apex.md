# `names drop --absent` ended the pin of an apex

Script: `drop_of_absent_names_unpins_apex`. Found by the independent check of 4e555b16f.

**How it showed.** A preloaded apex with an address lost its pin, if the zone above had no NS records for it.

**Cause.** An apex is held in two zones, and `HeldNames` chose by one zone's verdict.

**Fix.** It now also requires that a lookup denies the name.

**Cost.** One lookup for each denied row. A name is not chosen while its zone is withheld.

**Test.** `PinsTest.anApexIsNotAbsentThoughTheZoneAboveDeniesIt`.
