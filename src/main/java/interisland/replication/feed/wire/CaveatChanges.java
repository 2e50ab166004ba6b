package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import java.util.List;

/** The names at which an origin's {@linkplain interisland.zone.Caveat caveats} begin and end. */
public record CaveatChanges(List<Name> begun, List<Name> ended) {
  public static final CaveatChanges NONE = new CaveatChanges(List.of(), List.of());

  public boolean isEmpty() {
    return begun.isEmpty() && ended.isEmpty();
  }

  void write(ByteWriter out) {
    for (List<Name> names : List.of(begun, ended)) {
      out.varint(names.size());
      names.forEach(name -> out.sized(name.wire()));
    }
  }

  static CaveatChanges read(ByteReader in) {
    return in.remaining() == 0 ? NONE : new CaveatChanges(names(in), names(in));
  }

  private static List<Name> names(ByteReader in) {
    return Packing.list(in, Catalog.MAX_ZONES, () -> Name.fromWire(in.sized()));
  }
}
