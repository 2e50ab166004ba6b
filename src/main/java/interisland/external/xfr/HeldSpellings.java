package interisland.external.xfr;

import static java.util.stream.Collectors.toMap;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Spells the PTRs that an IXFR deletes as they are held here. A primary may have changed their case
 * without telling, since DNS takes that for no change.
 */
final class HeldSpellings {
  private final Zone ours;

  /** The PTRs that the deltas so far have added, by their folded form. */
  private final Map<Rr, Rr> added = new HashMap<>();

  private @Nullable Name lastOwner;
  private Map<Rr, Rr> atLastOwner = Map.of();

  HeldSpellings(Zone ours) {
    this.ours = ours;
  }

  /** Takes the deltas in order. */
  Delta respell(Delta delta) {
    List<Rr> deletes = delta.deletes().stream().map(this::asHeld).toList();
    added.putAll(pointers(delta.adds()));
    return new Delta(delta.soa(), deletes, delta.adds());
  }

  private Rr asHeld(Rr record) {
    if (record.type() != Type.PTR) {
      return record;
    }
    if (!record.owner().equals(lastOwner)) {
      lastOwner = record.owner();
      atLastOwner = pointers(ours.at(lastOwner));
    }
    Rr folded = record.folded();
    return added.getOrDefault(folded, atLastOwner.getOrDefault(folded, record));
  }

  private static Map<Rr, Rr> pointers(List<Rr> records) {
    return records.stream()
        .filter(record -> record.type() == Type.PTR)
        .collect(toMap(Rr::folded, record -> record, (_, later) -> later));
  }
}
