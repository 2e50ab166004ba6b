package interisland.federation;

import interisland.base.health.Refusal;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.federation.plan.Contact;
import interisland.zone.lookup.Overrides;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that islands share: who they are, and the contact plan.
 *
 * @param versions for each subject of the directory that has changed since the founding, its
 *     version
 */
public record Federation(List<Party> parties, List<Contact> contacts, Map<String, Long> versions) {
  public static final long MAX_VERSION = 1L << 53;

  /** A federation as it was founded. */
  public Federation(List<Party> parties, List<Contact> contacts) {
    this(parties, contacts, Map.of());
  }

  public @Nullable Party party(String name) {
    return parties.stream().filter(party -> party.name().equals(name)).findFirst().orElse(null);
  }

  public long version(String subject) {
    return versions.getOrDefault(subject, 0L);
  }

  /** If no island is marked as an authority, the one with the lowest number becomes one. */
  public Federation withAuthority() {
    Party first =
        parties.stream()
            .filter(party -> party.kind() == Party.Kind.ISLAND)
            .min(Comparator.comparingLong(Party::number))
            .orElse(null);
    if (first == null || parties.stream().anyMatch(Party::authority)) {
      return this;
    }
    Party marked =
        new Party(first.name(), first.number(), first.kind(), first.suffixes(), first.keys(), true);
    return new Federation(
        parties.stream().map(party -> party.equals(first) ? marked : party).toList(),
        contacts,
        versions);
  }

  /** As {@link #requireOrigin(Name, String)} for a command, as the island's format has it. */
  public void requireOrigin(Name apex, StateContext replica) {
    requireOrigin(apex, replica.island());
  }

  /** Refuses a zone that the island may not be the origin of. */
  public void requireOrigin(Name apex, String island) {
    if (apex.equals(Overrides.APEX)) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          "the name " + apex + " is reserved for overrides, and cannot be a zone");
    }
    requireSuffix(apex, island);
  }

  /** The island with the longest suffix at or above the name. */
  public @Nullable String owner(Name apex) {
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
    return owner;
  }

  /** Refuses a zone unless that island has the longest suffix at or above its apex. */
  private void requireSuffix(Name apex, String island) {
    String owner = owner(apex);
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
