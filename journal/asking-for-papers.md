# Asking for a deed's papers

**The problem.** Papers were sent once, in the deed's statement or in the stream to the taker. A retired key, a restore at either end or a lost stream left the taker without them, and it could not tell late papers from lost ones. Each case had its own guess, and [some guesses were wrong](bugs/key_rotation_keeps_moved_suffix_closed.md).

| option | verdict |
|---|---|
| Sign the statement again after a rotation. | It mends one cause of several, and every party would store the papers twice. |
| The giver repeats them until a receipt comes. | A taker at 0.7 sends none, and would apply them again. A restored taker has sent its receipt already. |
| **The taker asks, and the giver seals them anew.** | Chosen. Only the taker knows that it lacks them, whatever the cause. |

The taker asks at once, then hourly, and again when either island's streams begin anew. The giver ignores the question while its last sending is unacknowledged, so long papers seldom cross twice. Papers that do come twice are dropped.

The giver keeps them until the suffix changes hands again: 1 KiB for a small deed. If it has none it says so, and the taker's next deed then stops waiting.
