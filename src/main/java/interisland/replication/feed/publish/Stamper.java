package interisland.replication.feed.publish;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Prelude;
import interisland.replication.feed.wire.Stamp;
import interisland.replication.feed.wire.Timeline;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes this island's own {@link Timeline}. A run begins with the first change after a new leader
 * or a step of a clock, since every rollback of the whole island shows as one of those. A run also
 * begins wherever zones get numbers, so that even a snapshot of memory that resumes unnoticed gives
 * no number out twice in one run. An idle island begins none. It runs only while a command is
 * applied.
 */
final class Stamper {

  /** A run that this log entry has begun. */
  private record Begun(int id, long after, long first) {}

  private final Context context;
  private @Nullable Begun begun;

  /** Whether the last stamp is this log entry's, and no heartbeat has followed it. */
  private boolean current;

  Stamper(Context context) {
    this.context = context;
  }

  void reload() {
    begun = null;
    current = false;
  }

  void finishEntry() {
    current = false;
  }

  /** Ends the present run. */
  void interrupt(Feed own) {
    if (begun == null) {
      own.ownList.interruptRun();
      current = false;
    }
  }

  /** The stamp of a change that is being made. The changes of a log entry share one. */
  Stamp next(Feed own) {
    Stamp last = own.ownList.lastStamp();
    if (current) {
      return last;
    }
    long time = context.replica().time();
    long position = Math.max(time, Math.max(last.position(), own.timeline.heard()) + 1);
    int run = last.run();
    if (own.ownList.isRunInterrupted()) {
      run = newId(last, time);
      begun = new Begun(run, last.position(), position);
    }
    own.ownList.stamped(new Stamp(run, position));
    current = true;
    return own.ownList.lastStamp();
  }

  /** Begins a run now, unless this log entry has already begun one. */
  void branch(Feed own) {
    interrupt(own);
    var _ = next(own);
  }

  /** Whether a heartbeat must end this log entry, so that no stamp leaves ahead of its run. */
  boolean hasBegunRun() {
    return begun != null;
  }

  /**
   * The news of a heartbeat that is being made. The first of an epoch starts an empty timeline.
   *
   * @param firstZone the first number that the heartbeat gives out, if it gives any
   */
  Timeline.News news(Feed own, boolean newEpoch, long firstZone) {
    long nextZone = own.ownList.lastZoneId() + 1;
    if (newEpoch) {
      own.ownList.restartStamps();
      begun = null;
    } else if (nextZone > firstZone) {
      branch(own);
    }
    List<Timeline.Run> runs =
        begun == null
            ? List.of()
            : List.of(new Timeline.Run(begun.id, begun.after, begun.first, firstZone));
    reload();
    return new Timeline.News(
        newEpoch ? 0 : own.timeline.size(),
        runs,
        new Timeline.End(own.ownList.lastStamp().position(), nextZone),
        newEpoch ? Prelude.NONE : own.timeline.prelude());
  }

  /**
   * Makes a run's ID by hashing, as a command may not draw at random. Two branches get one ID only
   * if they begin a run after the same change, at the same place in the log and in the same
   * millisecond.
   */
  private int newId(Stamp last, long time) {
    ByteWriter seed = last.write(new ByteWriter()).u64(time).u64(context.replica().position());
    int id = ByteBuffer.wrap(Sha256.of(seed.toBytes())).getInt();
    return id == 0 ? 1 : id;
  }
}
