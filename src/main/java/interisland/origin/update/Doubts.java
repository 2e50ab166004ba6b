package interisland.origin.update;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.cluster.state.StateContext;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Admission;
import interisland.zone.journal.Draft;
import java.util.List;
import java.util.function.Function;
import org.xbill.DNS.Type;

/**
 * What a large transaction's pieces leave to be judged on its result, since a later piece may empty
 * a DNAME's subtree, or make the zone signed or unsigned. The state loop owns this.
 */
final class Doubts {
  private static final byte[] SIGNATURES = Keyspace.UPDATE.key(1).toBytes();
  private static final int DNAMES = 2;

  private final StateContext replica;

  Doubts(StateContext replica) {
    this.replica = replica;
  }

  /** A piece has left this DNAME with names below it. */
  void namesBelowDname(Name owner) {
    replica.store().put(Keyspace.UPDATE.key(DNAMES).raw(owner.wire()).toBytes(), new byte[0]);
  }

  void signedNamesEdited(Name apex, Delta edits, Function<Name, List<Rr>> after) {
    replica.store().put(SIGNATURES, Cbor.encode(signatures().and(apex, edits, after)));
  }

  /** Applies the last step to a draft that has all the pieces, or refuses the transaction. */
  void settle(Draft draft, Change last) {
    Page.walk(
        replica.store(),
        Keyspace.UPDATE.key(DNAMES).toBytes(),
        row -> {
          Name owner = Name.fromWire(row.key(), Keyspace.TABLE_BYTES);
          if (draft.owns(owner, Type.DNAME) && last.leavesNamesBelow(owner)) {
            throw Admission.namesBelowDname(owner);
          }
        });
    last.apply(signatures());
  }

  void clear() {
    replica.store().deleteRange(SIGNATURES, Keyspace.UPDATE.key(DNAMES + 1).toBytes());
  }

  private Signatures.Earlier signatures() {
    byte[] stored = replica.store().get(SIGNATURES);
    return stored == null
        ? Signatures.Earlier.NOTHING
        : Cbor.decode(stored, Signatures.Earlier.class);
  }
}
