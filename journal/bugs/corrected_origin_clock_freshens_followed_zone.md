# A fast clock that is set right makes a followed zone look fresh

Script: `corrected_origin_clock_freshens_followed_zone`. Found by the independent check of [the fix for a fast clock](fast_origin_clock_freshens_followed_zone.md). Version 0.3.0 has it too. **Open; no fix was tried.**

**How it shows.** The origin's clock is set right while its primary is still dead. Each miss then makes the zone fresh at a partial replica, while the origin says that it is stale.

**Cause.** The last confirmation lies in the future, and `ReplyReader.seal` caps it at the reply's arrival.

**To try.** Keep the known time if a seal's confirmation is later than its reply.
