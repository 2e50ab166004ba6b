package interisland.replication.feed.registry;

import interisland.dns.Name;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.SerialGuard;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.ZoneRows;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The zones that have come here and have changed before they could be listed, as under a closed
 * suffix. Their followers start from the version before those changes, unless the zone is hidden
 * first. The state loop owns it.
 */
public final class UnopenedZones {
  private static final long NEVER = -1;

  /** The version before the first change, and when it was the newest. */
  public record Start(long sequence, byte[] digest, long time) {
    /** It is empty if the version must not be shown. */
    public OptionalLong newestAt() {
      return time == NEVER ? OptionalLong.empty() : OptionalLong.of(time);
    }
  }

  private final ZoneRows.Table<Start> starts;

  UnopenedZones(ZoneRows.Table<Start> starts) {
    this.starts = starts;
  }

  static long timeOf(Context context, Zone zone) {
    long now = context.replica().time();
    if (SerialGuard.isHeldBack(context.island(), zone)) {
      return NEVER;
    }
    return OwnSerials.isFollowed(zone) ? zone.info().credibleAt(now) : now;
  }

  void add(Name apex, Head first, long time) {
    starts.set(apex, new Start(first.sequence(), first.digest(), time));
  }

  public void renumber(Name apex, long by) {
    starts.update(apex, old -> new Start(old.sequence + by, old.digest, old.time));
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

  public void forgetIf(Predicate<Name> chosen) {
    starts.all().keySet().stream().filter(chosen).toList().forEach(this::forget);
  }
}
