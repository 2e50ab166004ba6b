# A name outside ASCII was saved as another name

Script: `unicode_owner_is_saved_as_other_name`. Found by the independent check of the clients.

**How it showed.** An update for `münchen.earth.` was acknowledged, and hosts got NXDOMAIN.

**Cause.** `RecordText` turned the bytes into escapes before any check saw them.

**Fix.** It refuses such text in the owner and in the names of the data. Strings and `\DDD` are taken as before, and so are zone files.

**Test.** `TextTest.aNameOutsideAsciiIsRefusedAndNotTakenForAnother`.

**Cost.** A DNS-SD name in UTF-8 must be written with escapes.

The first script took "Saved 0 transactions" for an acknowledgement. The one in `checks/mended` demands a refusal and an unchanged serial.

## What an independent check then tried

An independent check saw such names refused as owners and in MX, RP, PTR and HTTPS data. Such text was taken in TXT, CAA, URI, HINFO and SVCB values and in a comment, as was an owner with escapes. `zone add` still takes a file with such an owner, with no warning.
