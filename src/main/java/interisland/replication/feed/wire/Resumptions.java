package interisland.replication.feed.wire;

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
 * @param strands for each of those zones, the version at which its strand began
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
    strands.values().forEach(out::u64);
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
