# An answered ticket's target was never fetched, after its alias had left it once

Found by seed 880715 on `dac4029d`.

**How it showed.** An answered ticket's alias led to a name that was not held, and nothing asked for that name until somebody read the ticket.

**Cause.** [The leader's walk](../answered-tickets.md) notes each name that it asks for, so as to ask once. But its command gave the ticket's question, and the alias had moved again before that was applied.
So nothing was requested, no reply cleared the note, and when the alias came back the name counted as asked for.

**Fix.** The command gives the missing name itself. The note stays only while that name is awaited, or after its origin has refused it.

**Test.** `AnsweredTicketsTest.aTargetIsFetchedThoughTheAliasOnceLeftItJustAsItWasAskedFor`.
