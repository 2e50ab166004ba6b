package interisland.origin.suffixes;

import interisland.dns.Name;
import java.util.List;

/**
 * An operator's word that the orders which a restored island has forgotten were repeated. It gives
 * the names that no longer wait.
 *
 * @param suffixes those that are still this island's. If there are none, all that wait and that no
 *     earlier order has left out
 * @param except the suffixes or zones among them that go on waiting, as they have moved away
 * @param noWait the operator's word that the island has forgotten no {@code hide}, and no site but
 *     for those whose suffixes are in {@code except}
 */
public record Resume(List<Name> suffixes, List<Name> except, boolean noWait)
    implements SuffixCommand {
  public static final Resume ALL = new Resume(List.of(), List.of());

  public Resume(List<Name> suffixes, List<Name> except) {
    this(suffixes, except, false);
  }
}
