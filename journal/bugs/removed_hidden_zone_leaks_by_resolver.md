# A hidden zone leaked by way of the resolver once it was removed

Script: `removed_hidden_zone_leaks_by_resolver`. Found by the independent check of the clients and connectors. Version 0.3.0 has it too.

**How it showed.** Earth removed a hidden zone and left the order to hide it. The site's resolver still had one of its records, and Earth pushed that to Mars in place of the denial.

**Cause.** `Subscriptions.verdictToTell` denied a resolver's name only while a hidden zone that was present enclosed it.

**Fix.** From format 4 it also denies a name if an absent hidden zone lies between it and the nearest zone. That is a removed zone which a pattern covers, or a name that is hidden without a wildcard. `hide` and `publish` have such a zone's names told again.

**Test.** `OutsideTest.aHiddenZoneStaysHiddenOnceItIsRemovedAndBeforeItHasCome`. `publish` and a second `hide` after the removal were tried on real gateways, with a plain name and a wildcard, and have no unit test.

**Cost.** Other islands are denied those names until `publish`. `hide` and `publish` read the list of removed zones.

**Way not taken.** Denying every name that a pattern matches would let `hide '*.example.'` deny all outside names under `example.`, though they are in no zone of the island. So a zone that only a wildcard covers, and that has never been here, is not hidden until it comes.

**An independent check reports:** "I gave about 25 orders (hide and publish of names, wildcards and the root, `zone remove`, `primary remove --drop`), also across an upgrade from 0.3.0 with Mars left on 0.3.0, and saw no leak and no two answers at one serial."
