package interisland.replication.feed.wire;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What an origin keeps so that subscribers skip no serial when a zone leaves its list or enters it.
 * It travels with each list that adds or removes a zone, and is not signed.
 *
 * @param tails the sequence at which each zone left, if its last transactions can be asked for
 * @param firstCopies the sequence at which each zone entered, if a copy of that version is kept
 * @param strands the version at which a zone's strand began: for each of those zones, and for each
 *     whose first copy a restore has lost
 */
public record Resumptions(
    SortedMap<Name, Long> tails, SortedMap<Name, Long> firstCopies, SortedMap<Name, Long> strands) {
  public static final Resumptions NONE =
      new Resumptions(
          Collections.emptySortedMap(), Collections.emptySortedMap(), Collections.emptySortedMap());

  public Resumptions copy() {
    return new Resumptions(
        new TreeMap<>(tails), new TreeMap<>(firstCopies), new TreeMap<>(strands));
  }

  void write(ByteWriter out) {

    for (SortedMap<Name, Long> zones : List.of(tails, firstCopies)) {
      out.varint(zones.size());
      zones.forEach((apex, sequence) -> out.sized(apex.wire()).varint(sequence));
    }
    firstCopies.keySet().forEach(apex -> out.u64(requireNonNull(strands.get(apex))));
  }

  boolean hasBareStrands() {
    return strands.size() > firstCopies.size();
  }

  /** The strands that have no first copy came with 0.8, so they go at the end of a list. */
  void writeBareStrands(ByteWriter out) {
    out.varint(strands.size() - firstCopies.size());
    strands.forEach(
        (apex, began) -> {
          if (!firstCopies.containsKey(apex)) {
            out.sized(apex.wire()).u64(began);
          }
        });
  }

  void readBareStrands(ByteReader in) {
    for (int left = in.remaining() == 0 ? 0 : in.count(Catalog.MAX_ZONES); left > 0; left--) {
      strands.put(Name.fromWire(in.sized()), in.u64());
    }
  }

  static Resumptions read(ByteReader in) {
    if (in.remaining() == 0) {
      return NONE;
    }
    Resumptions read = new Resumptions(zones(in), zones(in), new TreeMap<>());
    read.firstCopies.keySet().forEach(apex -> read.strands.put(apex, in.u64()));
    return read;
  }

  private static SortedMap<Name, Long> zones(ByteReader in) {
    SortedMap<Name, Long> zones = new TreeMap<>();
    for (int left = in.count(Catalog.MAX_ZONES); left > 0; left--) {
      zones.put(Name.fromWire(in.sized()), in.varint());
    }
    return zones;
  }
}
