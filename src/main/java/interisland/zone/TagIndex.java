package interisland.zone;

import interisland.dns.Name;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The names of one shard that own records, by tag and then in order. Only a shard whose names were
 * chosen to collide needs one. The table's writer owns it.
 */
final class TagIndex {
  private static final Comparator<Name> ORDER =
      Comparator.comparingInt(Name::tag).thenComparing(Comparator.naturalOrder());

  private final Name apex;
  private final List<Name> names = new ArrayList<>();

  TagIndex(Name apex, Shard shard, long version) {
    this.apex = apex;
    shard.forEachOutline(
        version,
        (node, _) -> {
          if (node.hasRecords()) {
            names.add(node.name(apex));
          }
        });
    names.sort(ORDER);
  }

  void written(Node entry) {
    Name name = entry.name(apex);
    int index = Collections.binarySearch(names, name, ORDER);
    if (index < 0 && entry.hasRecords()) {
      names.add(~index, name);
    } else if (index >= 0 && !entry.hasRecords()) {
      names.remove(index);
    }
  }

  /** The names with this tag. The list lasts until the next write. */
  List<Name> withTag(int tag) {
    return names.subList(firstFrom(tag), firstFrom(tag + 1));
  }

  private int firstFrom(int tag) {
    return ~Collections.binarySearch(names, Name.ROOT, (name, _) -> name.tag() < tag ? -1 : 1);
  }
}
