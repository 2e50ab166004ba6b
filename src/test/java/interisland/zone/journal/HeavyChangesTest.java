package interisland.zone.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.MemoryStore;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.CollidingNames;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.delta.DeltaCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Changes that cost far more than their size. */
class HeavyChangesTest {
  private static final Name APEX = Name.of("earth.");

  /** An alias of a shorter name would spell it, and so be light. */
  private static final Name POOL = Name.of("large-pool.earth.");

  private static final int SEGMENT_BYTES = 320_000;
  private static final int HEAVY_PIECES = 100;
  private static final List<Rr> POOL_RECORDS =
      IntStream.range(0, 64_000).mapToObj(i -> address(POOL, i)).toList();

  private static final class Island {
    final ZoneEditor zones = new ZoneTables();
    final StoredLedger ledger = new StoredLedger(new MemoryStore(), zones);

    Island(List<Rr> records) {
      ZoneEditor.Builder builder = zones.newBuilder(APEX);
      builder.add(new Rr(APEX, Type.SOA, 60, new byte[22]));
      builder.add(new Rr(APEX, Type.NS, 60, Name.of("ns.luna.").wire()));
      records.forEach(builder::add);
      ledger.create(builder.finish(), new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN), 1);
    }

    Zone zone() {
      return zones.snapshot().get(APEX);
    }

    void commit(List<Rr> deletes, List<Rr> adds) {
      Draft draft = ledger.draft(APEX);
      draft.apply(new Delta(Serials.with(draft.soa(), Serials.of(draft.soa()) + 1), deletes, adds));
      ledger.commit(draft);
    }

    /** Returns how many segments it took. */
    int pullFrom(Island source) {
      int segments = 0;
      for (; zone().head().sequence() < source.zone().head().sequence(); segments++) {
        List<Step> steps = source.ledger.history(APEX, zone().head().sequence(), SEGMENT_BYTES);
        Draft draft = ledger.draft(APEX);
        draft.applyEncoded(DeltaCodec.open(DeltaCodec.encode(steps)), steps.size());
        ledger.commit(draft);
      }
      assertThat(zone().head()).isEqualTo(source.zone().head());
      return segments;
    }
  }

  @Test
  void smallEditsOfALargeNameItsChildrenOrItsAliasesTravelFewAtATime() {
    Island origin = new Island(POOL_RECORDS);
    Island hub = new Island(POOL_RECORDS);
    Island outpost = new Island(POOL_RECORDS);
    for (int kind = 0; kind < 3; kind++) {
      for (int i = 0; i < 30; i++) {
        Rr record =
            switch (kind) {
              case 0 -> address(POOL, 100_000 + i);
              case 1 -> address(Name.of(i + "." + POOL), i);
              default -> new Rr(Name.of("alias" + i + ".earth."), Type.CNAME, 60, POOL.wire());
            };
        assertThat(new Weigher().weigh(origin.zone(), List.of(), List.of(record)))
            .isGreaterThan(150_000);
        origin.commit(List.of(), List.of(record));
      }
      assertThat(hub.pullFrom(origin)).isBetween(4, 15);
      assertThat(outpost.pullFrom(hub)).isBetween(4, 15);
    }
  }

  @Test
  void aWeigherCountsWhatEarlierTransactionsAdd() {
    Weigher weigher = new Weigher();
    var _ = weigher.weigh(null, List.of(), POOL_RECORDS);
    assertThat(weigher.weigh(null, POOL_RECORDS, List.of()))
        .isGreaterThan(Pieces.bytes(POOL_RECORDS, List.of()));
    assertThat(weigher.weigh(null, List.of(), List.of(address(POOL, 1)))).isLessThan(100);
  }

  @Test
  void aBoundedCommandIsRefusedOnceItHasReadTooMuch() {
    Island origin = new Island(POOL_RECORDS);
    Draft draft = origin.ledger.draft(APEX);
    assertThatThrownBy(
            () ->
                origin.ledger.bounded(
                    () -> IntStream.range(0, 100).map(_ -> draft.at(POOL).size()).sum()))
        .hasMessageContaining("send it again");
    assertThat(draft.at(POOL)).hasSize(POOL_RECORDS.size());
  }

  @Test
  void piecesThatARestartedNodeAppliesAgainDoNotCountAgainstTheNextCommand() {
    Island origin = withHeavyPiecesStaged();
    origin.ledger.reload();
    assertThat(resume(origin)).isEqualTo(HEAVY_PIECES);
  }

  @Test
  void norDoPiecesThatADroppedDraftOvertook() {
    Island origin = withHeavyPiecesStaged();
    var _ = origin.ledger.draft(APEX);
    assertThat(resume(origin)).isEqualTo(HEAVY_PIECES);
  }

  /** Each new child copies its large parent, so together they pass the bound of one command. */
  private static Island withHeavyPiecesStaged() {
    Island origin = new Island(POOL_RECORDS);
    Draft draft = origin.ledger.draft(APEX);
    for (int i = 0; i < HEAVY_PIECES; i++) {
      draft.applyPiece(List.of(), List.of(address(Name.of(i + "." + POOL), i)));
    }
    origin.ledger.stage(draft);
    return origin;
  }

  private static int resume(Island origin) {
    return origin.ledger.bounded(
        () -> {
          Draft draft = origin.ledger.resume(APEX);
          assertThat(draft.at(POOL)).hasSize(POOL_RECORDS.size());
          origin.ledger.stage(draft);
          return draft.pieces();
        });
  }

  @Test
  void namesWithOneHashAreEditedAndReplicatedLikeAnyOthers() {
    for (int count : new int[] {40, 100, 6000}) {
      List<Name> names = CollidingNames.under(APEX, count);
      List<Rr> first = names.stream().limit(count / 2).map(name -> address(name, 1)).toList();
      Island origin = new Island(first);
      Island replica = new Island(first);
      List<Rr> held = new ArrayList<>(first);
      for (int from = 0; from < count; from += count / 10) {
        List<Name> some = names.subList(from, from + count / 10);
        List<Rr> deletes = some.stream().flatMap(name -> origin.zone().at(name).stream()).toList();
        List<Rr> adds = some.stream().skip(2).map(name -> address(name, 2)).toList();
        // A draft that is dropped must leave no name behind.
        Draft dropped = origin.ledger.draft(APEX);
        dropped.applyPiece(deletes, List.of(address(some.getFirst(), 3)));
        origin.commit(deletes, adds);
        deletes.forEach(held::remove);
        held.addAll(adds);
      }
      var _ = replica.pullFrom(origin);
      assertThat(names.stream().flatMap(name -> replica.zone().at(name).stream()).sorted().toList())
          .isEqualTo(held.stream().sorted().toList());
    }
  }

  private static Rr address(Name owner, int value) {
    return new Rr(owner, Type.A, 60, ByteBuffer.allocate(4).putInt(value).array());
  }
}
