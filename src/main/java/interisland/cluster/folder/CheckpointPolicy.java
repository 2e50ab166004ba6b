package interisland.cluster.folder;

import interisland.zone.ZoneTables;

/**
 * When a node writes a checkpoint: once the log since the last has this many bytes, or a start
 * would need about {@link #replayNanos} to get through it.
 *
 * @param replayMs the least that {@link #replayNanos} gives
 * @param keptLogBytes how much older log to keep for a peer that comes back
 * @param largeZoneNames a zone of this many names is saved by its changes
 */
public record CheckpointPolicy(
    long logBytes, long replayMs, long keptLogBytes, long largeZoneNames) {
  /**
   * On one busy core, the least work takes a start a second. See journal/returns-on-one-core.md.
   */
  public static final CheckpointPolicy DEFAULT = new CheckpointPolicy(32 << 20, 30, 128 << 20);

  private static final long MANY_CORES_REPLAY_MS = 200;
  private static final int REPLAY_NANOS_A_BYTE = 7;
  private static final long MAX_REPLAY_NANOS = 4_000_000_000L;

  public CheckpointPolicy(long logBytes, long replayMs, long keptLogBytes) {
    this(logBytes, replayMs, keptLogBytes, ZoneTables.LARGE_NAMES);
  }

  /**
   * For a machine with this many cores. More of them compile and answer beside the redoing, so a
   * start can afford more, and a fleet's headquarters then writes far fewer checkpoints.
   */
  public CheckpointPolicy onCores(int cores) {
    long least = Math.min(replayMs * cores, MANY_CORES_REPLAY_MS);
    return new CheckpointPolicy(logBytes, Math.max(replayMs, least), keptLogBytes, largeZoneNames);
  }

  /**
   * How much redoing is worth a checkpoint that writes this many bytes. It grows with them, so that
   * the bytes written for each change do not.
   */
  public long replayNanos(long checkpointBytes) {
    return Math.max(
        replayMs * 1_000_000, Math.min(checkpointBytes * REPLAY_NANOS_A_BYTE, MAX_REPLAY_NANOS));
  }
}
