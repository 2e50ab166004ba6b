package interisland.cluster.apply;

import static java.util.Objects.requireNonNull;

import interisland.base.store.Keyspace;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.Operation;
import interisland.cluster.message.StateDigest;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which parts of this node's state are copies of a peer's that have yet to be confirmed. A copy has
 * its source's faults, so it must not count as a second opinion. The raft loop owns it.
 */
public final class Provenance {
  /** Stands for every table of the store, even one that has no rows here. */
  static final String EVERY_TABLE = "store";

  private static final Logger LOG = LoggerFactory.getLogger(Provenance.class);

  private final DataFolder data;

  /** The slices of the zones that were confirmed since the copy, or since the start. */
  private final BitSet confirmedTurns = new BitSet();

  /** The tables that were not confirmed from their first row to their last; null for all. */
  private @Nullable Set<String> unconfirmedTables;

  /** For some of the unconfirmed tables, the key before which all is confirmed. */
  private Map<String, byte[]> confirmedUpTo = Map.of();

  private boolean lostTie;

  public Provenance(DataFolder data) {
    this.data = data;
  }

  /** The parts of a slice in which this node only repeats a peer. */
  Set<String> copied(Operation.Compare slice, int turns) {
    Set<String> parts = new HashSet<>();
    if (data.isMarkedAsCopy() && !confirmedTurns.get((int) (slice.turn() % turns))) {
      parts.add(StateDigest.MACHINE);
    }
    if (data.isStoreMarkedAsCopy()) {
      parts.addAll(unconfirmedTables == null ? Set.of(EVERY_TABLE) : unconfirmedTables);
    }
    return parts;
  }

  /** No two stores were alike, so the one that this node takes next is as good as any. */
  void lostTie() {
    lostTie = true;
  }

  /** Call it before the node takes a peer's effects or checkpoint. */
  public void copying() {
    confirmedTurns.clear();
    unconfirmedTables = null;
    confirmedUpTo = Map.of();
    data.markAsCopy(!lostTie);
    lostTie = false;
  }

  /** The state is the node's own once every slice of the zones and the store has been confirmed. */
  void confirm(Operation.Compare slice, Operation.Compare next, int turns) {
    confirmedTurns.set((int) (slice.turn() % turns));
    confirmTables(byTable(slice), byTable(next));
    if (confirmedTurns.nextClearBit(0) >= turns
        && (!data.isStoreMarkedAsCopy() || requireNonNull(unconfirmedTables).isEmpty())) {
      try {
        data.unmarkAsCopy();
      } catch (UncheckedIOException e) {
        LOG.debug("the mark stays until the next comparison", e);
      }
    }
  }

  /**
   * A table is read from its key among the starts, if any, up to its key among the ends, if any.
   */
  private void confirmTables(Map<String, byte[]> starts, Map<String, byte[]> ends) {
    Set<String> tables = new HashSet<>(starts.keySet());
    tables.addAll(ends.keySet());
    if (unconfirmedTables != null) {
      tables.retainAll(unconfirmedTables);
    }
    Map<String, byte[]> upTo = new HashMap<>();
    for (String table : Set.copyOf(tables)) {
      boolean unbroken =
          !starts.containsKey(table) || Arrays.equals(starts.get(table), confirmedUpTo.get(table));
      if (unbroken && ends.containsKey(table)) {
        upTo.put(table, ends.get(table));
      } else if (unbroken) {
        tables.remove(table);
      } else if (confirmedUpTo.containsKey(table)) {
        // A slice may be compared twice.
        upTo.put(table, confirmedUpTo.get(table));
      }
    }
    unconfirmedTables = tables;
    confirmedUpTo = upTo;
  }

  private static Map<String, byte[]> byTable(Operation.Compare slice) {
    Map<String, byte[]> keys = new HashMap<>();
    slice.starts().forEach(key -> keys.put(Keyspace.nameOf(Keyspace.tableOf(key)), key));
    return keys;
  }
}
