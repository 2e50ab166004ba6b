# A filtered AAAA took AD from the whole name

Script: `filtered_aaaa_takes_ad_from_whole_name`. An independent check of 0.7 found it.

**How it showed.** Behind a BIND with `filter-aaaa`, a signed domain's MX and A sets had no AD, so Postfix delivered without DANE.

**Cause.** A name had one mark, which was dropped if any type's reply lacked AD.

**Fix.** Each type is [marked by its own reply](../ad-flag.md). A type that fails keeps its own earlier mark.

**Cost.** One more small record for each type that differs from the rest.

**Test.** `ValidationTest.aFilteredTypeStaysFilteredAndTakesAdFromNoOther` and `aTypeThatFailsKeepsItsOwnValidationWhileTheResolverIsTrusted`.
