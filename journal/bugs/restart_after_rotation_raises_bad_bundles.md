# A gateway that replayed its log after a rotation raised `bad-bundles`

Script: `restart_after_rotation_raises_bad_bundles`. Found by the independent check that judged a record against every promise.

**How it showed.** After Earth's ordinary rotation, Mars's gateway restarted and replayed its log. It said that the keys differed, and `status` exited with 5.

**Cause.** It judged bundles by the keys of its last checkpoint.

**Fix.** A bundle that fails authentication, or comes from an unknown node, is checked again once the gateway has applied all that its island has committed (`Link.examine`). Only then is the alarm raised.

**Test.** `BadBundlesTest.raisesNoAlarmIfTheLogHasTheKey`. Without the second check, the alarm was raised.

**Cost.** At most two read barriers a second for each party whose bundles fail. A gateway without a majority does not raise this alarm.
