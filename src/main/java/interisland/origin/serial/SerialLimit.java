package interisland.origin.serial;

import interisland.base.health.Refusal;
import interisland.base.store.Store;
import interisland.dns.Name;
import org.jspecify.annotations.Nullable;

/**
 * The serials that one own zone may take during one command. It reads the store once, so that an
 * edit costs two comparisons.
 */
public final class SerialLimit {
  /** Heights are counted anew from here on, so that they stay within 2^31. */
  private static final long RECOUNT_AT = 1L << 30;

  private final Store store;
  private final Name apex;
  private final IslandSerials island;
  private final long now;
  private final @Nullable Hold hold;
  private Line line;
  private long limit;

  SerialLimit(
      Store store, Name apex, Line line, @Nullable Hold hold, IslandSerials island, long now) {
    this.store = store;
    this.apex = apex;
    this.line = line;
    this.hold = hold;
    this.island = island;
    this.now = now;
    limit = line.limit(now, island.settled);
  }

  public @Nullable Hold hold() {
    return hold;
  }

  /** Whether the zone may go from one serial to a newer one. */
  public boolean allows(int from, int to) {
    return heightOf(from, to) <= limit;
  }

  /** Refuses a step that passes the ceiling, or that stays below what a restore must pass. */
  public void admit(int from, int to) {
    long height = heightOf(from, to);
    if (height > limit) {
      throw aboveCeiling(to);
    }
    if (hold != null && height < line.floor()) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "clients may have seen serial %s of %s before the restore; sign the zone with serial %s"
              .formatted(
                  Integer.toUnsignedString(to),
                  apex,
                  Integer.toUnsignedString(line.serial(line.floor()))));
    }
    if (height > RECOUNT_AT) {
      line = line.countedFrom(height - RECOUNT_AT / 2);
      limit = line.limit(now, island.settled);
      ApexSerials record = ApexSerials.read(store, apex);
      record.line = line;
      record.write(store, apex);
    }
  }

  private long heightOf(int from, int to) {
    return line.height(from) + Integer.toUnsignedLong(to - from);
  }

  private Refusal aboveCeiling(int serial) {
    String remedy =
        island.backups == IslandSerials.Backups.NONE
            ? "The island has no backup, so it raises the ceiling itself while every gateway runs. Start them all, and try again"
            : "It rises by 10 a second. To raise it now and declare earlier backups void, run `interisland backup FILE --supersede --serial %s=%s`"
                .formatted(apex, Integer.toUnsignedString(serial));
    return new Refusal(
        Refusal.Reason.CONFLICT,
        "serial %s of %s is above its ceiling, %s, so a restore could go back from it. %s"
            .formatted(
                Integer.toUnsignedString(serial),
                apex,
                Integer.toUnsignedString(line.serial(limit)),
                remedy));
  }
}
