# The dashboard showed wrong progress and times

It has no script and no id. Found by the independent check of 0.5.0's dashboard, on the demo.

| how it showed | cause | fix | test |
|---|---|---|---|
| The contacts' tile gave no time in a cut, and said "until a link is mended" afterwards. | A fixed text stood in for the plan. | It gives the next contact, and says only that no answer has come. | `DashboardScriptsIT.aSilentPartyIsShownWithItsNextContact` |
| "Still to come: nothing" at 3,010 of 20,000. | Each old heartbeat in the backlog reset the sign of arrival. | Growth of the zones is the sign. | `changesThatComeWithOldHeartbeatsAreArriving` |
| "arriving" with no change on its way. | Any message counted, such as an acknowledgement. | the same | `otherMessagesAreNot` |
| "Last heard" differed from place to place. | The feed, the stream and the link each have their own time. | The page and the alarms give the latest. | `aSubscriberWasLastHeardWhenAnythingLastCameFromIt` |
| An answer was dated by the browser's clock, and an error not at all. | | The box asks the gateway for the time. | `DashboardIT.theLookupBoxDatesWhatItShowsInMissionTime` |
| A ticket with a slash gave the web server's own error, again and again. A long name widened a phone's page. | Only 404 counted as final, and the answer did not wrap. | | `oddTicketsGetAPlainMessageAndLongNamesWrap` |

The first four tests were seen to fail on the old scripts. The last two were only seen to pass.

**Cost.** One more call for each lookup in the box.

**What is left.** Only the leader knows when a link last carried a bare sign of life, so a follower's tables can give an earlier time than the leader's alarm.

## What an independent check then tried

An independent check read the page in Chromium at the start of a cut, in its middle and after the drain. The tile said Waiting, Silent and Open in turn, and the backlog's words were right each time. It did not try the lookup box, or the page during the drain.
