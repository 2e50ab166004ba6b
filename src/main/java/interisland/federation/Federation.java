package interisland.federation;

import interisland.dns.Name;
import interisland.health.Refusal;
import interisland.plan.Contact;
import java.util.List;

/** All that islands share: who they are, and the contact plan. */
public record Federation(List<Party> parties, List<Contact> contacts) {
  /** Refuses a zone unless that island has the longest suffix at or above its apex. */
  public void requireOrigin(Name apex, String island) {
    String owner = null;
    int longest = 0;
    for (Party party : parties) {
      for (Name suffix : party.suffixes()) {
        if (suffix.length() > longest && apex.isWithin(suffix)) {
          owner = party.name();
          longest = suffix.length();
        }
      }
    }
    if (!island.equals(owner)) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          "the zone "
              + apex
              + (owner == null
                  ? " is under none of the suffixes of " + island
                  : " is under a suffix of " + owner + ", not of " + island));
    }
  }
}
