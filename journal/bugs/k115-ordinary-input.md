# K115: some ordinary input was mishandled

From the project's own records. Its three expected failures are now plain tests.

- **TSIG key files.** One pattern took exactly what `tsig-keygen` writes. `KeyText` now drops BIND's three kinds of comment, takes the fields in any order, ignores the advice that `ddns-confgen` prints, and reads Knot's YAML. Two keys are refused. A secret can hold `//`, so strings are skipped first. Test: `KeyTextTest`.
- **ION's special times.** Contacts at `0` and `-1` were left out when added, but deleting or changing one was an error. Those lines are now ignored too. Test: `CheckTest.anIonPlanMayDeleteAContactAtTimeZero`.
- **A link-local `dns` address** passed `check` and did not work. It is now refused when the config is read. Test: `CheckTest.aLinkLocalDnsAddressThatCannotWorkIsRefused`.

**Cost.** None.

## What the independent checks tried

The independent check gave `secondary add` six files as `tsig-keygen`, `ddns-confgen` and `keymgr` write them, and none was refused. A link-local `dns` address with an interface did not start in the last release either, so its refusal takes nothing away. The change to ION plans was only read.
