# The check of pins counted another story's (seed 731034)

The simulation failed with `PROGRESS: PIN_STAYS: earth-1 lacks sos.mail.void-tharsis.` The fault was the check's.

**Cause.** `Mailing` demands its pinned name of each island that has a pin. It took any pin for its own, which held until the story `Resolving` began to pin names too. In this seed Earth had `Resolving`'s six. Both orders to pin `sos` had come while Earth refused that name, and such an order lists the name as refused and pins nothing. 4e555b16f has no `Resolving`, and so not this fault.

**Fix.** `Mailing` looks for a pin under its own apex. That is what it demanded before `Resolving` came.

**Test.** Seed 731034 fails at 5a6efbe56, and passes there with this change alone.
