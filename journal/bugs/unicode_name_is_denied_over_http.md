# An HTTP lookup of an international name was denied

Script: `unicode_name_is_denied_over_http`, and K40, from the project's own records.

**How it showed.** A zone had `xn--bcher-kva`. A lookup of `bücher.lib.earth` got `nxdomain`.

**Cause.** `Name.of` read `ü` as the one byte 252, which is neither the IDNA form nor what a zone file makes of it.

**Fix.** `Name.of` refuses text outside ASCII, and says to write the `xn--` form. That covers overrides, preloads, patterns and zone names too.

**Rejected.** `IDN.toASCII` is one call, but would have left false denials. Zone files and updates keep such a name as the bytes of UTF-8, so a name that had just been added would be denied.
It also follows IDNA 2003, which turns `faß` into `fass`, a different name.

**Test.** `TextTest.aNameOutsideAsciiIsRefusedAndNotTakenForAnother`. Without the fix nothing is thrown.

**Cost.** A client must convert the name itself.

## What the independent checks tried

The independent check stored an override and a hidden pattern with such a name under 0.3, and upgraded. Both opened and could be reached in the `\DDD` form, and the plain form got 400.
