package interisland.replication.feed.registry;

import interisland.dns.Name;
import interisland.zone.Zone;
import java.util.SortedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The zones that were added while their suffix was closed for want of its papers, and have been
 * neither listed nor hidden. If the papers open the suffix, the followers start from the version
 * that was added. An operator who opens it publishes only the present one. The state loop owns it.
 */
public final class UnopenedZones {
  /** The version that was added. */
  public record Start(long sequence, byte[] digest, long time) {}

  private final SortedMap<Name, Start> starts;

  UnopenedZones(SortedMap<Name, Start> starts) {
    this.starts = starts;
  }

  void add(Zone zone, long time) {
    starts.put(zone.apex(), new Start(zone.head().sequence(), zone.head().digest(), time));
  }

  public void renumber(Name apex, long sequence) {
    starts.computeIfPresent(apex, (_, old) -> new Start(sequence, old.digest, old.time));
  }

  public @Nullable Start start(Name apex) {
    return starts.get(apex);
  }

  /** The sequence up to which nobody will need an unlisted zone's history. */
  public long unneededThrough(Zone zone) {
    Start start = starts.get(zone.apex());
    return Math.min(zone.head().sequence(), start == null ? Long.MAX_VALUE : start.sequence());
  }

  public void forget(Name apex) {
    starts.remove(apex);
  }

  void forgetIf(Predicate<Name> chosen) {
    starts.keySet().stream().filter(chosen).toList().forEach(this::forget);
  }
}
