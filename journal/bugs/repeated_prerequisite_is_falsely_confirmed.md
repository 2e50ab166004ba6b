# A repeated prerequisite was falsely confirmed

Script: `repeated_prerequisite_is_falsely_confirmed`. Found by the independent check of the clients.

**How it showed.** A repeated request said that a name was not in use, after it had been added.

**Cause.** `DynamicUpdate.bearsOut` judged NOERROR by the edits alone.

**Fix.** It also tests each prerequisite that the request's own edits cannot have ended.

**Test.** `ResentUpdateTest.aRepeatDoesNotConfirmAPrerequisiteThatAnotherUpdateEnded`.

**Cost.** Such a repeat gets SERVFAIL.

## What an independent check then tried

An independent check saw the script pass. It read the change, whose result depends only on the request and the zone, and tried no other inputs.
