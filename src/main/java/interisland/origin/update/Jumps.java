package interisland.origin.update;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.serial.CeilingCommand.Jump;
import interisland.zone.Zone;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Finds the changes in one call whose SOAs move a serial so far that they may need room first. */
final class Jumps {
  /** The island notices by itself, and in time, if smaller steps use up a zone's room. */
  private static final int LEAST = 100_000;

  private final Map<Name, Integer> lastStated = new HashMap<>();

  /** The jump that these additions to a zone make, if any. */
  @Nullable Jump in(List<Rr> adds, @Nullable Zone recent) {
    Rr soa = null;
    for (Rr record : adds) {
      soa = record.type() == Type.SOA && Serials.isIn(record) ? record : soa;
    }
    Rr held = soa == null || recent == null ? null : recent.soa();
    if (soa == null || held == null) {
      return null;
    }
    int serial = Serials.of(soa);
    Integer before = lastStated.put(held.owner(), serial);
    int distance = serial - (before == null ? Serials.of(held) : before);
    return distance > LEAST || distance < -LEAST ? new Jump(held.owner(), serial) : null;
  }
}
