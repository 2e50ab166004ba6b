# A paused gateway applied a resent update again

Script: `paused_gateway_applies_resent_update_again`. Found by the independent check of the core.

**How it showed.** A gateway was paused for longer than receipts are kept. It then logged updates that had been resent and acknowledged elsewhere, and undid later ones.

**Cause.** The signature's time was checked only on arrival, and a request with no receipt was taken for new.

**Fix.** Each request carries a deadline in elapsed time, 2 minutes on, after which the log refuses it. The signature's time is checked again once the deadline is set. Refusing every minute up to the last one dropped was rejected: one clock that ran ahead would have stopped all updates.

**Test.** `ResentUpdateTest.aRepeatThatOutwaitsItsReceiptIsNotApplied`.

**Cost.** An update that waits over 2 minutes behind a large transaction, or is under way when a lab skips time, gets SERVFAIL.

## What an independent check then tried

An independent check saw the script pass. No signed update was refused as late after a restart with the clock an hour on, or after steps of the clock in both directions. The 2 minutes begin only when a gateway reads the request: one that lay 135 s in a paused gateway's socket was applied, and undid a later deletion (`abandoned_nsupdate_undoes_later_update`).
