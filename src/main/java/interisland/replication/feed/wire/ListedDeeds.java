package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.codec.Sha256;
import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.zone.Zone;
import interisland.zone.lookup.LocalZones;
import interisland.zone.lookup.MergedNames;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a signed zone list that says which names the list speaks for. A list and the
 * directory travel apart, so either may be the older. A name is answered or denied only while both
 * name the same holder, since the same generation.
 *
 * @param entries the deeds that the origin holds, and those of other islands directly below them
 */
public record ListedDeeds(NavigableMap<Name, Entry> entries) {
  private static final int MAX_ENTRIES = 1_000_000;

  /** In the order of their codes on the link. */
  private static final List<Standing> STANDINGS =
      List.of(Standing.AWAY, Standing.HELD, Standing.MERGED, Standing.GONE);

  /** What the origin says of the names under a suffix. */
  public enum Standing {
    /** Another island holds the names. */
    AWAY,
    HELD,
    /** The origin holds the names, and its root or {@code arpa} zone may have some of them. */
    MERGED,
    /** Only among the changes to a list: the suffix has left it. */
    GONE
  }

  /** A deed's standing, and {@link Deed#since} if the origin holds it. */
  public record Entry(Standing standing, long since) {}

  /**
   * An origin's part.
   *
   * @param published gives the origin's zone at an apex, if other islands may know of it
   */
  public static ListedDeeds of(
      Deeds deeds, String origin, Function<Name, @Nullable Zone> published) {
    NavigableMap<Name, Entry> entries = new TreeMap<>();
    for (Deed deed : deeds.all()) {
      Deed above = deeds.above(deed.suffix());
      if (deed.holder().equals(origin)) {
        boolean merged = MergedNames.liesUnder(deed.suffix(), published);
        entries.put(
            deed.suffix(), new Entry(merged ? Standing.MERGED : Standing.HELD, deed.since()));
      } else if (above != null && above.holder().equals(origin)) {
        entries.put(deed.suffix(), new Entry(Standing.AWAY, 0));
      }
    }
    return new ListedDeeds(entries);
  }

  /** With the private names of the origin's catch-alls, each as a merged suffix under its deed. */
  public ListedDeeds withPrivate(Collection<Name> names) {
    NavigableMap<Name, Entry> all = new TreeMap<>(entries);
    for (Name name : names) {
      Entry above = Deeds.nearest(name, entries::get);
      if (above != null && above.standing != Standing.AWAY) {
        all.putIfAbsent(name, new Entry(Standing.MERGED, above.since));
      }
    }
    return new ListedDeeds(all);
  }

  public List<Name> privateNames() {
    return entries.keySet().stream()
        .filter(name -> isMerged(name) && LocalZones.covers(Name.ROOT, name))
        .toList();
  }

  /** What a list that differs from this one at these suffixes needs to become equal. */
  public ListedDeeds changesAt(Collection<Name> suffixes) {
    NavigableMap<Name, Entry> changes = new TreeMap<>();
    suffixes.forEach(
        suffix -> changes.put(suffix, entries.getOrDefault(suffix, new Entry(Standing.GONE, 0))));
    return new ListedDeeds(changes);
  }

  /** Treats these entries as changes, and applies them to an earlier list. */
  public ListedDeeds onTopOf(@Nullable ListedDeeds before) {
    NavigableMap<Name, Entry> all = new TreeMap<>(entriesOf(before));
    all.putAll(entries);
    all.values().removeIf(entry -> entry.standing == Standing.GONE);
    if (all.size() > MAX_ENTRIES) {
      throw new MalformedException("a list has too many deeds");
    }
    return new ListedDeeds(all);
  }

  /** The suffixes at which two lists differ. */
  public static Stream<Name> differences(@Nullable ListedDeeds one, @Nullable ListedDeeds other) {
    return Stream.concat(entriesOf(one).keySet().stream(), entriesOf(other).keySet().stream())
        .filter(
            suffix -> !Objects.equals(entriesOf(one).get(suffix), entriesOf(other).get(suffix)));
  }

  private static Map<Name, Entry> entriesOf(@Nullable ListedDeeds deeds) {
    return deeds == null ? Map.of() : deeds.entries;
  }

  /** Whether the list speaks for a name that the directory puts under this deed of its origin. */
  public boolean speaksFor(Name name, Deed deed) {
    Entry entry = Deeds.nearest(name, entries::get);
    return entry != null && entry.standing != Standing.AWAY && entry.since == deed.since();
  }

  /** Whether the name came back under a later deed below this one, which an excerpt may lack. */
  public boolean hasRegained(Name name, Deed deed) {
    Entry entry = Deeds.nearest(name, entries::get);
    return entry != null
        && entry.standing != Standing.AWAY
        && entry.since > deed.since()
        && speaksFor(deed.suffix(), deed);
  }

  public boolean isAway(Name suffix) {
    Entry entry = entries.get(suffix);
    return entry != null && entry.standing == Standing.AWAY;
  }

  public boolean isMerged(Name suffix) {
    Entry entry = entries.get(suffix);
    return entry != null && entry.standing == Standing.MERGED;
  }

  /** The hash that a heartbeat signs: that of the zones, and of the deeds if the list has any. */
  public static byte[] root(byte[] zonesRoot, @Nullable ListedDeeds deeds) {
    if (deeds == null) {
      return zonesRoot;
    }
    ByteWriter out = new ByteWriter().text("deeds").raw(zonesRoot);
    write(out, deeds);
    return Sha256.of(out.toBytes());
  }

  static void write(ByteWriter out, @Nullable ListedDeeds deeds) {
    out.varint(deeds == null ? 0 : deeds.entries.size() + 1);
    if (deeds != null) {
      deeds.entries.forEach(
          (suffix, entry) ->
              out.sized(suffix.wire()).u8(STANDINGS.indexOf(entry.standing)).varint(entry.since));
    }
  }

  static @Nullable ListedDeeds read(ByteReader in) {
    int count = in.count(MAX_ENTRIES + 1) - 1;
    NavigableMap<Name, Entry> entries = new TreeMap<>();
    for (int i = 0; i < count; i++) {
      entries.put(Name.fromWire(in.sized()), new Entry(standing(in.u8()), in.varint()));
    }
    return count < 0 ? null : new ListedDeeds(entries);
  }

  private static Standing standing(int code) {
    if (code >= STANDINGS.size()) {
      throw new MalformedException("a listed deed has an unknown standing");
    }
    return STANDINGS.get(code);
  }
}
