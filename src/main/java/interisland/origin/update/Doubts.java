package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.cluster.state.StateContext;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Admission;
import interisland.zone.journal.Draft;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * What a large transaction's pieces leave to be judged on its result, since a later piece may empty
 * a DNAME's subtree, or make the zone signed or unsigned. The state loop owns this.
 */
final class Doubts {
  private static final byte[] SIGNATURES = Keyspace.UPDATE.key(1).toBytes();
  private static final byte[] FIRST_SIGNED = Keyspace.UPDATE.key(1).u8(0).toBytes();
  private static final byte[] UNSIGNED = Keyspace.UPDATE.key(1).u8(1).toBytes();
  private static final int DNAMES = 2;

  private final StateContext replica;

  Doubts(StateContext replica) {
    this.replica = replica;
  }

  /** A piece has left this DNAME with names below it. */
  void namesBelowDname(Name owner) {
    replica.store().put(Keyspace.UPDATE.key(DNAMES).raw(owner.wire()).toBytes(), new byte[0]);
  }

  /** A piece has made the zone a signed one. */
  void firstSigned() {
    replica.store().put(FIRST_SIGNED, new byte[0]);
  }

  /** A piece has left a set with no signature, which a delegation above it may yet excuse. */
  void leftUnsigned(SetName set) {
    replica
        .store()
        .put(
            new ByteWriter().raw(UNSIGNED).raw(set.owner().wire()).toBytes(),
            new ByteWriter().u16(set.type()).toBytes());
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
    boolean firstSigned = replica.store().get(FIRST_SIGNED) != null;
    Signatures.Earlier earlier = signatures();
    if (!firstSigned && earlier.broken() == null) {
      earlier =
          new Signatures.Earlier(firstUnsigned(draft.soa().owner(), last), earlier.soaRenewed());
    }
    last.apply(earlier, firstSigned);
  }

  private @Nullable SetName firstUnsigned(Name apex, Change last) {
    List<SetName> found = new ArrayList<>();
    Page.walk(
        replica.store(),
        UNSIGNED,
        row -> {
          Name owner = Name.fromWire(row.key(), UNSIGNED.length);
          if (found.isEmpty() && !Signatures.isBelowCut(apex, owner, last::standing)) {
            found.add(new SetName(owner, new ByteReader(row.value()).u16()));
          }
        });
    return found.isEmpty() ? null : found.getFirst();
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
