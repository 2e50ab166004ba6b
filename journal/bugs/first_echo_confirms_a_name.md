# The first echo confirmed an outside name

J12. Found by reading [the design of probes](../echoed-names.md). **Mended in part.**

**How it showed.** A resolver began to forward an alias back to a gateway. Each look confirmed the name until its probe was back, which took minutes behind servers that drop probes.

**Cause.** No look waits for its probe, and the look made the confirmation.

**Fix.** The look still does not wait, but its confirmation does: `EchoWatch.unlessEchoed`.

**Cost.** Servers that drop probes now make the zone older, by the time that the probes wait.

**Test.** `OutsideTest.anEchoConfirmsNothingWhileItsProbeWaitsBehindOthers`.

**Left.** A name that has an age of its own loses it with the first echo, until the probe is back. A look confirms at once if too many probes wait already. And the probe of an alias of over 242 bytes still misses a forwarded domain that begins in its first 13 bytes: `OutsideTest.aLongAliasDoesNotConfirmItselfThoughItAloneIsForwarded` is expected to fail.
