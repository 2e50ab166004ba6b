# The service `login` in a WKS record became another port

Script: `wks_login_is_stored_as_another_port`. Found by the independent check of the core, which compared about 445 lines of zone file with BIND.

**How it showed.** `WKS … tcp login` was stored as port 49. BIND stores 513.

**Cause.** dnsjava's table of services is an old list of assigned numbers.

**Fix.** `OddFields.port` corrects that name. Each name in the table was compared with Debian's `/etc/services`, and no other differs. Reading that file would let two gateways disagree.

**Test.** `RdataTest.aServiceNameHasThePortThatBindGivesIt`.

**Cost.** None.

## What the independent checks tried

The independent check loaded `tcp LOGIN smtp`, and the gateway served ports 25 and 513.
