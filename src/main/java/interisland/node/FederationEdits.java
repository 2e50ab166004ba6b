package interisland.node;

import interisland.federation.Federation;
import interisland.node.config.Setting;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Compares the items of a federation file with the island's directory. */
final class FederationEdits {
  private FederationEdits() {}

  /** The subjects of the parties and links that differ. Contacts that are over do not count. */
  static Set<String> differing(Federation file, Federation island, long now) {
    Map<String, ?> wanted = Setting.itemsOf(toCome(file, now));
    Map<String, ?> held = Setting.itemsOf(toCome(island, now));
    Set<String> subjects = new HashSet<>(wanted.keySet());
    subjects.addAll(held.keySet());
    subjects.removeIf(subject -> Objects.equals(wanted.get(subject), held.get(subject)));
    return subjects;
  }

  private static Federation toCome(Federation federation, long now) {
    return new Federation(
        federation.parties(),
        federation.contacts().stream().filter(each -> each.windowAfter(now).isPresent()).toList());
  }
}
