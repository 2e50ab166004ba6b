package interisland.cluster.raft;

import interisland.base.store.Keyspace;
import interisland.base.store.Store;

/**
 * How far the replicated state has got with its switch to the {@link Successor}. It is stored among
 * the log's own rows, which a restore or a salvage drops, so a new epoch begins {@link #OPEN}.
 */
public enum SwitchStage {
  /** No switch has been ordered. */
  OPEN,

  /** The switch is ordered, and waits for the promises that were made outside the log. */
  CLOSING,

  /** The entry that stored this is the last to have any effect. */
  FINAL;

  private static final byte[] KEY = Keyspace.CONSENSUS.key(ReplicatedState.SWITCH).toBytes();

  public static SwitchStage of(Store store) {
    byte[] stored = store.get(KEY);
    return stored == null ? OPEN : stored[0] == 0 ? CLOSING : FINAL;
  }

  /** Only a command may call, and not for {@link #OPEN}. */
  public void save(Store store) {
    store.put(KEY, new byte[] {(byte) (this == FINAL ? 1 : 0)});
  }
}
