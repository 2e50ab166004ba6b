# A late reply mixes two sides of a fork

**Fixed.** Script: `preload_mixes_two_sides_of_a_fork`. Found by an independent check of 0.5.0.

**How it showed.** An origin went back, and answered a preload. Its verdicts were shown under a serial of the lost branch.

**Cause.** A late reply named the reply before it only by its number, which both branches had.

**Fix.** It now ends with that reply's hash. `ReplyTrail` keeps the numbers and hashes that a late reply may still follow. On a mismatch nothing is taken, the names are asked for again, and the zones are compared. An origin at 0.5.0 states no hash, so only its number must match.

**Test.** `RecoveryTest.aLateReplyOfAnotherBranchIsNotShown`.

**Cost.** Four bytes a late reply, and one small row a reply.

**A lead.** A change that a whole replica passed over did not void the late verdict of that name. `EarlyReplies.passOver` now does so.

## What an independent check then tried

An independent check saw the script pass, and a preload of 300,000 names ask for each once. Preloads and changes crossed a link with 0.5.0 at either end. An island that was upgraded in the middle of a preload threw sound replies away, and made 11,700 requests for 6,500 names (`upgrade_discards_preload_replies_under_way`).
