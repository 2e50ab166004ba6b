# A restore waited for an address that lacked a member

Script: `restore_waits_for_address_that_lacks_member`, in checks/mended. Found by the independent check of the fixes for primaries.

**How it showed.** One of two addresses said NOTAUTH for a new member. After a restore, the member missed and `awaits-catalog` stayed.

**Cause.** `Offers.better` took every failure as silence.

**Fix.** NOTAUTH with no TSIG error counts as a reply. REFUSED does not, since that address may have the zone.

**Test.** `TwoAddressesTest.anAddressThatLacksTheZoneHasRepliedAfterARestore`.

**Cost.** If the newer address has lost the zone, the serial of the other is taken. As with other errors, the signature of that reply is not checked.
