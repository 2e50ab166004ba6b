# A short, thin contact carried nothing and hid an open route

Script: `short_thin_contact_shadows_open_route`. Found by an independent check.

**How it showed.** A ticket was never answered over 2.4 kbit/s, open for 4 s in 5.

**Cause.** A datagram left only if a full one would fit.

**Fix.** In such a contact bundles are split, and the pacer holds the fragments for as many contacts as they need. The miss took 5 s.

**Tests.** `OutdatedLessonTest.aContactThatIsTooShortForAFullDatagramCarriesFragments`.

**Cost, and what was rejected.** The fragments' headers. Routing round the contact would have failed where it is the only one.

## What an independent check then tried

An independent check read the change and ran its script on real processes, where it passed. It tried no other input.
