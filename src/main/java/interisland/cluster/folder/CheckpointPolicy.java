package interisland.cluster.folder;

/**
 * When a node writes a checkpoint: once the log since the last has this many bytes, or a start
 * would need about this long to get through it.
 *
 * @param keptLogBytes how much older log to keep for a peer that comes back
 */
public record CheckpointPolicy(long logBytes, long replayMs, long keptLogBytes) {
  public static final CheckpointPolicy DEFAULT = new CheckpointPolicy(32 << 20, 750, 128 << 20);
}
