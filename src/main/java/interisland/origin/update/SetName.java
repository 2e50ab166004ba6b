package interisland.origin.update;

import interisland.dns.Name;

/** Names the records of one type at one owner. */
record SetName(Name owner, int type) {}
