# Unbound dropped the reply to a held miss

Script: `held_miss_is_lost_behind_unbound`. Found by an independent check of version 0.5.0.

**How it showed.** With a round trip of 2.6 s, a host behind Unbound got no reply at all.

**Cause.** Unbound drops a reply that took over 1.9 s, and the guide's config did not turn that off.

**Fix.** The config has `discard-timeout: 0`. A gateway cannot know what asks it, and holding no query for over 1.9 s would end the feature on such a link.

**Test.** `HostsGuideTest`, which reads that config as the script does, seen to fail without the fix.

**Cost.** An Unbound that is older than the option rejects the line, and needs none.

## What an independent check then tried

An independent check ran the script with a real Unbound. All three lookups were answered.
