package interisland.delta;

import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * What one transaction does to one name. All the lists are sorted.
 *
 * @param before what the name owned
 */
public record Edit(Name owner, List<Rr> before, List<Rr> deletes, List<Rr> adds) {
  /** The order of a script: names that existed by hash, then new ones by {@link Name#treeKey}. */
  public static List<Edit> sorted(Collection<Edit> edits) {
    record Keyed(byte[] key, Edit edit) {}
    List<Edit> result = new ArrayList<>(edits.size());
    List<Keyed> born = new ArrayList<>();
    for (Edit edit : edits) {
      if (edit.before.isEmpty()) {
        born.add(new Keyed(edit.owner.treeKey(), edit));
      } else {
        result.add(edit);
      }
    }
    result.sort(
        (a, b) -> {
          int order = Long.compareUnsigned(a.owner.hash(), b.owner.hash());
          return order != 0 ? order : a.owner.compareTo(b.owner);
        });
    born.sort((a, b) -> Arrays.compareUnsigned(a.key(), b.key()));
    born.forEach(keyed -> result.add(keyed.edit()));
    return result;
  }
}
