# A request to forget a name ends the wait for its answer

Found by the simulation, seed 141 at commit 0a88ffc6.

**How it shows.** A zone moves several times. One of its names then misses for good at a third island, which raises `misses-unanswered`, though all links work.

**Cause.** The island refused a reply for a zone that was not the sender's there, and queued a request to forget its name. A later question for that name had a better turn, and left first.
The origin owed the answer, as the zone was held back, and then ended the subscription on the request to forget. The island still had the name outstanding, and never asked again.
By reading, the same could happen while a resolver fetched a name.

**Fix.** From format 4, an origin passes over a request to forget a name whose answer it owes. It has sent no verdict for such a name, so there is nothing to forget.

**Test.** `WaitingNamesTest.aRequestToForgetDoesNotEndTheWaitForAnAnswer`. The seed passes at its commit with the fix alone, but takes another course there.

**Cost.** The name is then held until it is idle again. An origin below format 4 still has the fault.

**A wrong guess.** It looked like [the wait for an earlier island](early-question-waits-an-hour.md). A trace showed that every such wait had ended.

**An independent check of the fix reports:** "Only read. The change acts only in format 4, and changes no message and no existing test."
