# Some trust is wider than the promises say (D1)

Found by reading. **Partly open.**

| trust | state |
|---|---|
| A proxy on the gateway's machine that adds no header makes its clients local. They see the busiest hosts and missed names. | Mended for nginx as it comes, which speaks HTTP/1.0 (`ProxyTest.soIsOneBehindAPlainNginx`). Any other such proxy sends the bytes of a local client. A test of `Host` was weighed: a client can forge that, and a local call by name would fail it. `soIsOneBehindAProxyThatLeavesNoTrace` is expected to fail. |
| A removed gateway keeps its access. | Its keys are the island's, and lie in the secrets files, which the operator owns. New keys that went through the log would reach whoever has the old ones, since those let it pose as a member. So they must go by hand, as [the runbook](../../docs/guide/runbooks.md#shut-out-a-removed-machine) has it. |
| A UDP source can be forged. | A forged query has the bytes of a real one. Demanding cookies would refuse the C library's resolver, which sends none. |
