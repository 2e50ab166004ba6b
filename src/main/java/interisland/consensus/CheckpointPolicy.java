package interisland.consensus;

/**
 * When a node writes a checkpoint: once the log since the last has this many bytes, or took this
 * long to apply.
 *
 * @param keptLogBytes how much older log to keep for a peer that comes back
 */
public record CheckpointPolicy(long logBytes, long applyMs, long keptLogBytes) {
  public static final CheckpointPolicy DEFAULT = new CheckpointPolicy(32 << 20, 750, 128 << 20);
}
