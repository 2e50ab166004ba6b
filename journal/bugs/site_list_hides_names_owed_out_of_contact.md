# `site list` forgets a lost change at a restart

Script: `site_list_hides_names_owed_out_of_contact`, in `checks/known`. It has no id. Found by the independent check of the second mends for fleets. It is open.

**How it shows.** A change to a fetched name is lost on a fading link, and headquarters restarts between contacts. The list says "0 behind".

**Cause.** `SiteStatus.otherLags` needs the link's silence, which a restart forgets.

**Left to try.** Go by the age of the unacknowledged reply.
