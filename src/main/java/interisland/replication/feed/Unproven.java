package interisland.replication.feed;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import interisland.dns.Name;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * An origin's replicas that are withheld until they reach a version which was shown, and may be of
 * another branch than that version. See {@link Branches}.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Unproven {
  private SortedSet<Name> zones = new TreeSet<>();

  /** Those of the zones whose full copy took the place of names that were being answered. */
  private SortedSet<Name> replacing = new TreeSet<>();

  void add(Name apex, boolean replacesNames) {
    zones.add(apex);
    if (replacesNames) {
      replacing.add(apex);
    }
  }

  void remove(Name apex) {
    zones.remove(apex);
    replacing.remove(apex);
  }

  boolean has(Name apex) {
    return zones.contains(apex);
  }

  boolean hasReplacedNames(Name apex) {
    return replacing.contains(apex);
  }

  List<Name> all() {
    return List.copyOf(zones);
  }
}
