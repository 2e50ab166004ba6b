package interisland.node.gateway;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.StateModule;
import interisland.dns.Name;
import interisland.origin.update.LastChanges;
import interisland.origin.update.Lease;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest orders that operators gave the island, numbered from 1. The state loop owns it. */
public record OrderHistory(StateContext state, LastChanges lastChanges)
    implements StateModule<OrderCommand> {
  public static final int KEPT = 10_000;

  private static final byte[] COUNT = Keyspace.ORDERS.key(0).toBytes();
  private static final byte[] BACKED_UP = Keyspace.ORDERS.key(2).toBytes();

  /**
   * One order.
   *
   * @param time the mission time at which it was given
   * @param outcome null while it is under way, and for good if its gateway died meanwhile
   */
  public record Entry(long number, long time, OrderCommand.Given given, @Nullable String outcome) {}

  /** The last so many, oldest first. */
  public List<Entry> latest(long limit) {
    List<Entry> entries = new ArrayList<>();
    Entry entry;
    for (long number = count(); entries.size() < limit && (entry = get(number)) != null; number--) {
      entries.add(entry);
    }
    return entries.reversed();
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.ORDERS;
  }

  @Override
  public Class<OrderCommand> commands() {
    return OrderCommand.class;
  }

  @Override
  public Object apply(OrderCommand command) {
    return switch (command) {
      case OrderCommand.BackedUp _ -> {
        state.store().put(BACKED_UP, Cbor.encode(state.time()));
        yield count();
      }
      case OrderCommand.First first -> {
        lastChanges.requireInTime(first.lease(), first.zones());
        lastChanges.ordered(first.lease(), first.zones());
        yield state.applyEnclosed(first.command());
      }
      case OrderCommand.Begun(OrderCommand.Given given, Lease lease, List<Name> zones) -> {
        long number = count() + 1;
        state.store().put(COUNT, Cbor.encode(number));
        put(new Entry(number, state.time(), given, null));
        lastChanges.ordered(lease, zones);
        if (number > KEPT) {
          state.store().delete(key(number - KEPT));
        }
        yield number;
      }
      case OrderCommand.Ended(long number, String outcome) -> {
        Entry entry = get(number);
        if (entry != null) {
          put(new Entry(number, entry.time, entry.given, outcome));
        }
        yield number;
      }
    };
  }

  /** The mission time of the last backup, or else of the epoch's beginning. */
  public long backedUpAt() {
    byte[] row = state.store().get(BACKED_UP);
    return row == null ? state.epoch() : Cbor.decode(row, Long.class);
  }

  private long count() {
    byte[] row = state.store().get(COUNT);
    return row == null ? 0 : Cbor.decode(row, Long.class);
  }

  private @Nullable Entry get(long number) {
    byte[] row = state.store().get(key(number));
    return row == null ? null : Cbor.decode(row, Entry.class);
  }

  private void put(Entry entry) {
    state.store().put(key(entry.number), Cbor.encode(entry));
  }

  private static byte[] key(long number) {
    return Keyspace.ORDERS.key(1).u64(number).toBytes();
  }
}
