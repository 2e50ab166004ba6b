package interisland.replication.feed.state;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import interisland.dns.Name;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * An origin's replicas that are withheld until they reach a version which was shown, and may be of
 * another branch than that version. See {@link interisland.replication.feed.registry.Branches}.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class Unproven {
  private SortedSet<Name> zones = new TreeSet<>();

  /** The unproven zones whose full copy took the place of names that were being answered. */
  private SortedSet<Name> replacing = new TreeSet<>();

  public void add(Name apex, boolean replacesNames) {
    zones.add(apex);
    if (replacesNames) {
      replacing.add(apex);
    }
  }

  public void remove(Name apex) {
    zones.remove(apex);
    replacing.remove(apex);
  }

  public boolean has(Name apex) {
    return zones.contains(apex);
  }

  public boolean hasReplacedNames(Name apex) {
    return replacing.contains(apex);
  }

  public List<Name> all() {
    return List.copyOf(zones);
  }
}
