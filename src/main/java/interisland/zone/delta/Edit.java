package interisland.zone.delta;

import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What one transaction does to one name. Both lists are sorted.
 *
 * @param bytesBefore the length of the records that the name owned
 */
public record Edit(Name owner, int bytesBefore, List<Rr> deletes, List<Rr> adds) {
  /** The order of a script: names that existed by hash, then new ones by {@link Name#treeKey}. */
  public static List<Edit> sorted(Collection<Edit> edits) {
    return sorted(edits, Edit::owner, edit -> edit.bytesBefore > 0);
  }

  /**
   * Sorts anything that has an owner, in the order of edits. One owner's items keep their order.
   */
  public static <T> List<T> sorted(
      Collection<T> items, Function<T, Name> owner, Predicate<T> existed) {
    record Hashed<T>(long hash, T item) {}
    record Keyed<T>(byte[] key, T item) {}
    List<Hashed<T>> held = new ArrayList<>();
    List<Keyed<T>> born = new ArrayList<>();
    for (T item : items) {
      if (existed.test(item)) {
        held.add(new Hashed<>(owner.apply(item).hash(), item));
      } else {
        born.add(new Keyed<>(owner.apply(item).treeKey(), item));
      }
    }
    held.sort(
        (a, b) -> {
          if (a.hash() != b.hash()) {
            return Long.compareUnsigned(a.hash(), b.hash());
          }
          Name first = owner.apply(a.item());
          Name second = owner.apply(b.item());
          return first.equals(second) ? 0 : first.compareTo(second);
        });
    born.sort((a, b) -> Arrays.compareUnsigned(a.key(), b.key()));
    List<T> result = new ArrayList<>(items.size());
    held.forEach(each -> result.add(each.item()));
    born.forEach(each -> result.add(each.item()));
    return result;
  }
}
