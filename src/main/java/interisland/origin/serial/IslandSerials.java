package interisland.origin.serial;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.base.time.AgreedTime;
import interisland.cluster.state.StateContext;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The stored record of what all of an island's ceilings share. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class IslandSerials {
  private static final byte[] KEY = Keyspace.SERIALS.key(0).toBytes();

  /** Which copies of the state there may be, beyond the members' own folders. */
  enum Backups {
    NONE,
    TAKEN,
    /**
     * The state is fresh from the converter, so a life that kept no ceiling may have followed it.
     */
    UNBOUNDED
  }

  Backups backups = Backups.NONE;

  /**
   * The line of a zone that has none, in heights above the serial that it comes with. Its floor is
   * how far such a zone leaps, since a life that was lost may have had it too.
   */
  Line unknown = Line.through(0, 0, 0);

  /** The ceilings' time, less elapsed time. It grows by what a restore has missed. */
  long shift;

  /** The ceilings' time, less mission time. A restore goes by it. */
  long lead;

  /** The ceilings' time at the last restore or rebuilding, if there was one. */
  @Nullable Long restoredAt;

  /** The mission time of the island's founding, unless that was before format 6. */
  @Nullable Long foundedAt;

  /** The number of the last roll call. */
  long round;

  /** By each epoch that was restored from, the last roll call that its backup had. */
  SortedMap<Long, Long> earlierRounds = new TreeMap<>();

  /** The last roll call that each member has answered. */
  SortedMap<String, Long> present = new TreeMap<>();

  /** Every copy that still counts has the ceilings of this roll call. */
  long settled;

  /** The roll call of the last new ceilings, until it is settled. */
  @Nullable Long pending;

  /** Whether those ceilings also wait for the backup that has them. */
  boolean awaitsBackup;

  /** How often the caller that is to save that backup has shown that it is at work. */
  long signsOfLife;

  /** Whether a saved backup may have those ceilings already. */
  boolean maybeSaved;

  /** The {@link #lead} of the copy that the last restore began from, if it went by the ceilings. */
  @Nullable Long leadOfBackup;

  static IslandSerials read(StateContext state) {
    byte[] row = state.store().get(KEY);
    return row == null ? startingAt(state.epoch()) : Cbor.decode(row, IslandSerials.class);
  }

  static IslandSerials startingAt(long now) {
    IslandSerials island = new IslandSerials();
    island.foundedAt = now;
    island.unknown = Line.through(0, Line.ROOM, now).withFloor(0);
    return island;
  }

  boolean awaitsBackup(long ofRound) {
    return awaitsBackup && pending != null && pending == ofRound;
  }

  void write(Store store) {
    store.put(KEY, Cbor.encode(this));
  }

  /**
   * The time by which ceilings rise. It is mission time, kept close to elapsed time, so that a
   * wrong clock moves no ceiling, and a restore that goes by a right one passes them all.
   */
  long now(StateContext state) {
    long elapsed = state.elapsed() + shift;
    return Math.clamp(state.time() + lead, elapsed, elapsed + AgreedTime.TOLERANCE_MS);
  }

  /**
   * The overrides' first serial. It is the time of the founding in seconds, which every backup
   * knows, and which passes those of an island that was formed again. It leaps as a new zone's
   * does.
   *
   * <p>An island from before format 6 goes by the clock. Its overrides may have outrun that in a
   * life that is lost, with no ceiling, so a restored one begins well ahead.
   */
  int firstOverride(StateContext state) {
    long margin = foundedAt == null && unknown.floor() > 0 ? Line.ROOM : 0;
    long time = Objects.requireNonNullElse(foundedAt, state.time());
    return (int) (time / 1000 + unknown.floor() + margin);
  }

  /** The line of a zone that has been at this serial since the island was founded. */
  Line lineOfUnchanged(int serial) {
    return unknown.countedFrom(unknown.floor()).above(serial).withFloor(Line.NO_FLOOR);
  }
}
