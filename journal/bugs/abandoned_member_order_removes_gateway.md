# An abandoned order removed a gateway

Script: `abandoned_member_order_removes_gateway`. Found by the independent check of the operator's tools.

**How it showed.** A mistyped `member replace` waited for its new gateway, and the operator pressed Ctrl-C. When that gateway started, the order removed a sound member.

**Cause.** A change of members is no command, so the log never judged its lease, and nothing looked at its client again.

**Fix.** Until its first step is made, `MemberChanges` asks at each turn whether the client is there and the order has not been overtaken. If the leader has been asked for that step already, it waits 2 s to see whether it was made, as an order must not stop halfway.

**Cost.** A client must stay connected while the new gateway is filled.

**Test.** `LeaderCutTest.aChangeOfMembersThatIsGivenUpBeforeItsFirstStepIsDropped`.
