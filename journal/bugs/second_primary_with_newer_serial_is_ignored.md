# A lagging first address hid a primary's newer serial

Script: `second_primary_with_newer_serial_is_ignored`. Found by an independent check of version 0.5.0.

**How it showed.** The first address stayed at serial 1 and kept confirming it. The second had serial 2, and was never asked.

**Cause.** The second address was asked only when the first failed.

**Fix.** `Offers` asks both, for zones, catalogs and first copies, and the transfer goes to the newer. The other stands in only if it too has something to bring. An address that is known to be silent is asked but not waited for, and when it replies the zones that were checked without it are checked again.
An address that goes back raises no alarm while the other is current, but the zone is compared whole when that address is next used.

**Test.** `TwoAddressesTest`, seen to fail without the fix.

**Cost.** Two SOA queries a check. The checks that first meet a silent second address wait for its timeout.

**What is left.** Only the leader remembers that an address went back. After a change of leader, the regular comparison has to find it if it has caught up meanwhile.

## What an independent check then tried

An independent check ran the script, which passed. It also had the first address return one serial behind, catch up, and take three more changes. No serial was skipped and no alarm rose, but the lag cost one needless AXFR.
