# An overstated delay let a fast clock freshen a zone

Script: `overstated_delay_and_fast_clock_freshen_zone`, KW9. Found by reading the limits.

**How it showed.** The plan gave 25 s to a link with no delay, and the origin's clock was fast. A copy that was 55 s old passed for fresh under a bound of 48 s.

**Cause.** The bound on a message's time credited our packet with the plan's light time, whatever was measured.

**Fix.** Each echo measures a round trip. `Timeliness` keeps the most by which one has beaten the plan, and takes all of that off the credit, until the directory changes. Half would be exact for an even link, but nothing says which way was the shorter.

**Test.** `TimelinessTest.norDoesALightTimeThatARoundTripHasRefuted`, seen to fail without the fix.

**Cost.** Under a plan that overstates a delay, ages read too high by that error, and at most by the true light time.

**What is left.** If the way out is shorter than planned and every round trip loses that time elsewhere, the echoes are those of a true plan and a right clock. Only crediting no light time would cover that, and it would add the light time to every age.

## What an independent check then tried

An independent check read the change and ran the script. The copy was stale at an age of 65 s, 63 s after the link went down.
