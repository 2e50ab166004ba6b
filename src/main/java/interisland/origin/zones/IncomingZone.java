package interisland.origin.zones;

import interisland.cluster.state.SharedWork;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Checks and builds a zone in the background while one thread reads its next records. That thread
 * waits, or helps, if the building falls behind.
 */
public final class IncomingZone {
  private static final int BATCH_BYTES = 256 << 10;
  private static final int RECORD_OVERHEAD_BYTES = 64;

  private final ZoneBuilder builder;
  private final Executor background;
  private List<Rr> batch = new ArrayList<>();
  private int batchBytes;
  private @Nullable SharedWork<Boolean> building;

  public IncomingZone(Name apex, Executor background) {
    builder = ZoneBuilder.admitting(apex);
    this.background = background;
  }

  public void add(Rr record) {
    batch.add(record);
    batchBytes += record.data().length + RECORD_OVERHEAD_BYTES;
    if (batchBytes >= BATCH_BYTES) {
      List<Rr> full = takeBatch();
      building =
          SharedWork.begin(
              background,
              () -> {
                full.forEach(builder::add);
                return true;
              });
    }
  }

  /** See {@link ZoneBuilder#finishForReading}. */
  public Zone finish() {
    takeBatch().forEach(builder::add);
    return builder.finishForReading();
  }

  /** Returns once the builder is free. */
  private List<Rr> takeBatch() {
    if (building != null) {
      var _ = building.result();
    }
    List<Rr> taken = batch;
    batch = new ArrayList<>();
    batchBytes = 0;
    return taken;
  }
}
