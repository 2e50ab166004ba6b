# Charging calls and slow readers

**Problem.** A call was charged for its reply only once that was made, and nothing counted the old versions of zones that slow clients keep. Five different calls ended a gateway or outgrew its machine.

**Rules.**

- Every `Router.get` is a listing unless it says otherwise. Two calls of a route are made at a time, and more on a large heap. The reply is charged piece by piece as it is written, and is sent after the handler has returned. So a slow client keeps only bytes that are charged.
- A list that is far larger than the heap behind it, as a history or the overrides, is streamed by `Call.rows`.
- An upload's table and a load's difference are charged to their call.
- A transfer, an export or a list of overrides reads its zone through `OldVersions`, which can take the version away.

## Options

| option | why it lost |
|---|---|
| Stream every list | A client without a key could then keep a snapshot of all zones for as long as it liked. |
| Charge each route an estimate beforehand | Every new route would need its own, and a forgotten one is the same bug. |
| Charge what the route's last reply took | The first burst after the state has grown is not covered. |
| End the newest slow reader | One slow client that keeps much would have every later quick one ended. Those that keep most go first. |
| Have a transfer look at its own memory between messages | With a large socket buffer it does not wake for 20 s. |

**Cost.** Of several large loads at once on a small machine, all but one get 429. A slow secondary's transfer may be ended, and it then asks again. A long history comes in chunks, so an error midway cuts the reply off.
