package interisland.cluster.apply;

import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.cluster.log.Member;
import interisland.cluster.log.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The replacements of members that were begun and have not been undone, as rows of the store. By
 * them an order that is given again differs from one with a mistaken name.
 */
public final class ReplaceNotes {
  private ReplaceNotes() {}

  static void put(Store store, Operation.Replacing order) {
    store.put(key(order), order.encode());
  }

  /** Any thread may call. */
  public static boolean has(Store store, Operation.Replacing order) {
    return Arrays.equals(store.get(key(order)), order.encode());
  }

  /** The new members of the replacements, whether or not they have been added yet. */
  public static List<Member> newcomers(Store store) {
    List<Member> joining = new ArrayList<>();
    store.scanPrefix(
        Keyspace.CONSENSUS.key(ReplicatedState.REPLACEMENTS).toBytes(),
        (_, value) -> joining.add(((Operation.Replacing) Operation.decode(value)).joining()));
    return joining;
  }

  /** Forgets the replacements whose new member leaves, or whose old name comes back. */
  static void follow(Store store, Operation.Voters change) {
    Member member = change.changed();
    boolean added = change.voters().contains(member);
    List<byte[]> undone = new ArrayList<>();
    store.scanPrefix(
        Keyspace.CONSENSUS.key(ReplicatedState.REPLACEMENTS).toBytes(),
        (key, value) -> {
          if (Operation.decode(value) instanceof Operation.Replacing order
              && (member.equals(order.joining())
                  ? !added
                  : added && member.name().equals(order.leaving()))) {
            undone.add(key);
          }
          return true;
        });
    undone.forEach(store::delete);
  }

  private static byte[] key(Operation.Replacing order) {
    return Keyspace.CONSENSUS.key(ReplicatedState.REPLACEMENTS).text(order.leaving()).toBytes();
  }
}
