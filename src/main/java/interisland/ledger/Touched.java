package interisland.ledger;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Node;
import interisland.zone.Zone;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The names that a draft has read or changed, by tag. One search of the zone brings in every name
 * of a tag with its records, and answers all later questions about any of them.
 */
final class Touched {
  private static final int FIRST_PLACES = 16;
  private static final int GOLDEN_RATIO = 0x9e3779b9;
  private static final int FETCHED_TOGETHER = 32;

  /** A name, and the next in order with its tag. Without records, it has been deleted. */
  private static final class Entry {
    final Name owner;
    List<Rr> records;
    boolean changed;
    @Nullable Entry next;

    Entry(Name owner, List<Rr> records) {
      this.owner = owner;
      this.records = records;
    }
  }

  private final Zone base;
  private final Node scratch = new Node();
  private final List<Entry> changed = new ArrayList<>();

  /** Linear probing. Each holds a tag's complement, so that zero is an empty place. */
  private int[] tags = new int[FIRST_PLACES];

  private @Nullable Entry[] firsts = new Entry[FIRST_PLACES];
  private int usedPlaces;

  /** Keeps the compiler from dropping the reads that fetch memory. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  Touched(Zone base) {
    this.base = base;
  }

  void expect(int[] coming, int count) {
    fetched += base.touch(coming, count);
  }

  List<Rr> at(Name owner) {
    Entry entry = find(place(owner.tag()), owner);
    return entry == null ? List.of() : entry.records;
  }

  /** The names with this tag that own records, sorted. */
  List<Name> owners(int tag) {
    int place = place(tag);
    Entry first = firsts[place];
    if (first != null && first.next == null && !first.records.isEmpty()) {
      return List.of(first.owner);
    }
    List<Name> names = new ArrayList<>();
    for (Entry entry = first; entry != null; entry = entry.next) {
      if (!entry.records.isEmpty()) {
        names.add(entry.owner);
      }
    }
    return names;
  }

  /** Sets a name's records, and returns those that it had. */
  List<Rr> put(Name owner, List<Rr> records) {
    int place = place(owner.tag());
    Entry entry = find(place, owner);
    if (entry == null) {
      entry = insert(place, owner, List.of());
    }
    if (!entry.changed) {
      entry.changed = true;
      changed.add(entry);
    }
    List<Rr> before = entry.records;
    entry.records = records;
    return before;
  }

  /** In the order of their first changes, with the zone's memory for each fetched just before. */
  void forEachChanged(BiConsumer<Name, List<Rr>> visitor) {
    int[] coming = new int[FETCHED_TOGETHER];
    for (int from = 0; from < changed.size(); from += FETCHED_TOGETHER) {
      int count = Math.min(FETCHED_TOGETHER, changed.size() - from);
      for (int i = 0; i < count; i++) {
        coming[i] = changed.get(from + i).owner.tag();
      }
      expect(coming, count);
      for (int i = from; i < from + count; i++) {
        visitor.accept(changed.get(i).owner, changed.get(i).records);
      }
    }
  }

  /** A view, in the order of their first changes. */
  Set<Name> changed() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Name> iterator() {
        return changed.stream().map(entry -> entry.owner).iterator();
      }

      @Override
      public int size() {
        return changed.size();
      }

      @Override
      public boolean contains(@Nullable Object other) {
        Entry entry = other instanceof Name name ? find(search(name.tag()), name) : null;
        return entry != null && entry.changed;
      }
    };
  }

  /** Frees the records. Only {@link #changed} may follow. */
  void dropRecords() {
    changed.forEach(entry -> entry.records = List.of());
  }

  private @Nullable Entry find(int place, Name owner) {
    Entry entry = firsts[place];
    while (entry != null && !entry.owner.equals(owner)) {
      entry = entry.next;
    }
    return entry;
  }

  private Entry insert(int place, Name owner, List<Rr> records) {
    Entry entry = new Entry(owner, records);
    Entry previous = null;
    entry.next = firsts[place];
    while (entry.next != null && entry.next.owner.compareTo(owner) < 0) {
      previous = entry.next;
      entry.next = previous.next;
    }
    if (previous == null) {
      firsts[place] = entry;
    } else {
      previous.next = entry;
    }
    return entry;
  }

  /** The tag's place, filled from the zone if it is new. It may replace both arrays. */
  private int place(int tag) {
    if (usedPlaces >= tags.length - tags.length / 3) {
      grow();
    }
    int place = search(tag);
    if (tags[place] == 0) {
      tags[place] = ~tag;
      usedPlaces++;
      base.forEachOwner(tag, scratch, (owner, records) -> insert(place, owner, records));
    }
    return place;
  }

  /** A transaction's tags arrive in rising order, and would crowd together if not scrambled. */
  private int search(int tag) {
    int mask = tags.length - 1;
    int place = (tag * GOLDEN_RATIO) >>> Integer.numberOfLeadingZeros(mask);
    while (tags[place] != 0 && tags[place] != ~tag) {
      place = (place + 1) & mask;
    }
    return place;
  }

  private void grow() {
    int[] oldTags = tags;
    @Nullable Entry[] oldFirsts = firsts;
    tags = new int[oldTags.length * 2];
    firsts = new Entry[tags.length];
    for (int old = 0; old < oldTags.length; old++) {
      if (oldTags[old] != 0) {
        int place = search(~oldTags[old]);
        tags[place] = oldTags[old];
        firsts[place] = oldFirsts[old];
      }
    }
  }
}
