# One refused name made `inbox --exec` spin

Found by the independent check of clients (`refused_ticket_makes_inbox_command_spin`), on 4e555b16f. The command retried a mail queue, the retry was a new miss, and its ticket was refused at once. That ran the command again, several times a second, with a request over the link each time.

**Fix.** After a page whose entries are all `refused` or `incomplete`, a follower with a command waits 10 s before it reads on.

| other option | why not |
|---|---|
| Do not run the command for such a page. | The manual promises it every page. |
| Pause only if the page repeats the last one's names. | Two refused names take turns, each on a page of its own. |
| Have the island remember a refusal, and give no new ticket. | The origin may have the name by the next lookup, and only a request finds that out. |

**Cost.** A real answer that follows a refusal can reach the command 10 s late.

**Test.** `InboxCommandTest.aPageThatBringsNoAnswerIsFollowedByAPause`.
