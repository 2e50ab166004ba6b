package interisland.replication.feed.state;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.dns.Name;
import interisland.zone.Head;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An origin's replicas that are withheld until they reach a version which was shown, and may be of
 * another branch than that version. See {@link interisland.replication.feed.registry.Branches}.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class Unproven {
  private SortedSet<Name> zones = new TreeSet<>();

  /** The unproven zones whose full copy took the place of names that were being answered. */
  private SortedSet<Name> replacing = new TreeSet<>();

  /** The heads of the names that copies have replaced. Each copy must pass through that head. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private SortedMap<Name, Head> through = new TreeMap<>();

  public void mustPass(Name apex, Head names) {
    through.put(apex, names);
  }

  public @Nullable Head toPass(Name apex) {
    return through.get(apex);
  }

  public void add(Name apex, boolean replacesNames) {
    zones.add(apex);
    if (replacesNames) {
      replacing.add(apex);
    }
  }

  public void remove(Name apex) {
    zones.remove(apex);
    replacing.remove(apex);
    through.remove(apex);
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
