# The JVM's compiler crashed as it merged stores

Found by a run of the unit tests, once, on Temurin 25.0.3.

**How it showed.** The JVM ended with "guarantee(t != nullptr) failed: must be con", in `MergePrimitiveStores::make_merged_input_value`. It was compiling dnsjava's `Message.toWire`, which a gateway runs too. No gateway has been seen to end so.

**Cause.** A fault in the JDK's optimisation `MergeStores`. It depends on the profile, so it comes now and then.

**Fix.** The launcher, the tests and the simulation turn that optimisation off.

**Test.** None shows the crash, which we cannot cause at will.

**Cost.** Adjacent byte stores are no longer joined. That was not measured.

## What an independent check tried

An independent check saw the flag on a running gateway, and no compiler crash in its runs. It did not try to cause one. The simulation's benchmark harness starts Java without the flag.
