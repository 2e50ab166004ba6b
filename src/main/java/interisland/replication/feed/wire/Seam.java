package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.zone.Head;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A place in a zone where a cut has ended. A replica from before this version of the zone may lack
 * the names at and below it. A seam at the zone's own apex stands for any number of others. One at
 * a wildcard stands for hidden cuts whose names that wildcard has taken.
 */
public record Seam(Name name, long epoch, long sequence) {
  /** A zone has at most this many seams beside the one at its apex. */
  public static final int MAX_A_ZONE = 16;

  public boolean isAfter(Head head) {
    return head.epoch() == epoch ? head.sequence() < sequence : head.epoch() < epoch;
  }

  /** Writes the seams of some zones, by their apexes. */
  static void write(ByteWriter out, SortedMap<Name, List<Seam>> zones) {
    out.varint(zones.size());
    zones.forEach(
        (apex, seams) -> {
          out.sized(apex.wire()).varint(seams.size());
          seams.forEach(
              seam -> out.sized(seam.name.wire()).varint(seam.epoch).varint(seam.sequence));
        });
  }

  static SortedMap<Name, List<Seam>> read(ByteReader in) {
    SortedMap<Name, List<Seam>> zones = new TreeMap<>();
    for (int left = in.remaining() == 0 ? 0 : in.count(Catalog.MAX_ZONES); left > 0; left--) {
      Name apex = Name.fromWire(in.sized());
      List<Seam> seams =
          Packing.list(
              in,
              MAX_A_ZONE + 1,
              () -> new Seam(Name.fromWire(in.sized()), in.varint(), in.varint()));
      if (!seams.stream().allMatch(seam -> seam.name.isWithin(apex))) {
        throw new MalformedException("a seam lies outside its zone");
      }
      zones.put(apex, seams);
    }
    return zones;
  }
}
