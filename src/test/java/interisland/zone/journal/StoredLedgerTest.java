package interisland.zone.journal;

import static interisland.zone.journal.RandomEdits.APEX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.base.store.MemoryStore;
import interisland.base.store.Store;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.delta.CopyCodec;
import interisland.zone.delta.DeltaCodec;
import interisland.zone.delta.Edit;
import interisland.zone.delta.Held;
import interisland.zone.delta.ScriptWriter;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class StoredLedgerTest {
  private static final ZoneInfo INFO = new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN);

  private static final class Island {
    final ZoneEditor zones = new ZoneTables();
    final MemoryStore store = new MemoryStore();
    Ledger ledger = new StoredLedger(store, zones);
    int scans;

    Island(RandomEdits model) {
      ledger.create(model.build(zones), INFO, 1);
    }

    Zone zone() {
      return zones.snapshot().get(APEX);
    }

    List<Rr> records() {
      List<Rr> all = new ArrayList<>();
      zone().names().forEach(name -> all.addAll(zone().at(name)));
      return all.stream().sorted().toList();
    }

    void commit(Delta... deltas) {
      Draft draft = ledger.draft(APEX);
      Arrays.stream(deltas).forEach(draft::apply);
      ledger.commit(draft);
    }

    void stageFrom(Island source, int from, int to) {
      for (int index = from; index < to; index++) {
        Step piece = source.ledger.piece(APEX, zone().head().sequence() + 1, index);
        Draft draft = index == 0 ? ledger.draft(APEX) : ledger.resume(APEX);
        draft.applyEncodedPiece(DeltaCodec.open(DeltaCodec.encode(List.of(piece))));
        ledger.stage(draft);
      }
    }

    int keys() {
      List<byte[]> keys = new ArrayList<>();
      store.scan(new byte[1], new byte[] {-1}, (key, _) -> keys.add(key));
      return keys.size();
    }

    void pullFrom(Island source, int maxBytes) {
      while (zone().head().sequence() < source.zone().head().sequence()) {
        List<Step> steps = source.ledger.history(APEX, zone().head().sequence(), maxBytes);
        stageFrom(source, 0, steps.getFirst().pieces());
        Draft draft = ledger.resume(APEX);
        draft.applyEncoded(DeltaCodec.open(DeltaCodec.encode(steps)), steps.size());
        assertThat(draft.head()).isEqualTo(source.ledger.headAt(APEX, steps.getLast().sequence()));
        ledger.commit(draft);
      }
    }
  }

  @Property(tries = 40, seed = "1")
  void replicasReachTheOriginsRecordsHoweverHistoryIsCut(@ForAll long seed) {
    Random random = new Random(seed);
    RandomEdits model = new RandomEdits(seed, -20);
    Island origin = new Island(model);
    Island hub = new Island(model);
    Island outpost = new Island(model);
    for (int i = 0; i < 40; i++) {
      origin.commit(
          model.next(1 << random.nextInt(9), 1), model.next(3, 1 + random.nextInt(2) * 1000));
    }
    hub.pullFrom(origin, 1 + random.nextInt(20_000));
    outpost.pullFrom(hub, 1 + random.nextInt(200_000));
    assertThat(outpost.records()).isEqualTo(List.copyOf(model.records));
    assertThat(outpost.zone().soa()).isEqualTo(model.soa);
    assertThat(outpost.zone().head().digest()).isEqualTo(new Island(model).zone().head().digest());
  }

  /** Renumbers some of the names, and adds as many. */
  private static Delta large(Rr soa, int serial, int names) {
    IntFunction<List<Rr>> version =
        number ->
            IntStream.range(0, names * (number - 1))
                .mapToObj(i -> new Rr(Name.of("h" + i + ".earth."), 731, number, new byte[50]))
                .toList();
    return new Delta(Serials.with(soa, serial), version.apply(serial - 1), version.apply(serial));
  }

  @Test
  void aLargeTransactionGoesInPiecesThatSurviveARestartAndShowOnlyAtItsEnd() {
    RandomEdits model = new RandomEdits(1, 1);
    Island origin = new Island(model);
    Island replica = new Island(model);
    origin.commit(large(model.soa, 2, 8000));
    replica.pullFrom(origin, 1);
    List<Rr> before = replica.records();
    origin.commit(
        large(model.soa, 3, 8000), new Delta(Serials.with(model.soa, 4), List.of(), List.of()));
    List<Step> steps = origin.ledger.history(APEX, 1, Integer.MAX_VALUE);
    assertThat(steps).hasSize(1);
    int pieces = steps.getFirst().pieces();
    assertThat(pieces).isGreaterThan(5);

    replica.stageFrom(origin, 0, 3);
    replica.ledger = new StoredLedger(replica.store, replica.zones);
    replica.stageFrom(origin, 3, pieces);
    assertThat(replica.ledger.draft(APEX).at(Name.of("h9000.earth."))).isEmpty();
    assertThat(replica.records()).isEqualTo(before);
    Draft draft = replica.ledger.resume(APEX);
    draft.applyEncoded(DeltaCodec.open(DeltaCodec.encode(steps)), 1);
    replica.ledger.commit(draft);
    assertThat(replica.zone().head()).isEqualTo(origin.ledger.headAt(APEX, 2));

    Island outpost = new Island(model);
    replica.pullFrom(origin, 1);
    outpost.pullFrom(replica, 1);
    assertThat(outpost.records()).hasSize(16_001).isEqualTo(origin.records());
    assertThat(Ledger.Copy.of(outpost.zone()).digest()).isEqualTo(origin.zone().head().digest());
    assertThat(outpost.ledger.historyBytes(APEX, 0)).isEqualTo(origin.ledger.historyBytes(APEX, 0));
  }

  @Test
  void stagedPiecesGoWhenAnotherTransactionIsCommitted() {
    RandomEdits model = new RandomEdits(1, 1);
    Island origin = new Island(model);
    Island replica = new Island(model);
    Island untouched = new Island(model);
    origin.commit(large(model.soa, 2, 8000));
    replica.stageFrom(origin, 0, 2);
    Delta other = model.next(5, 1);
    replica.commit(other);
    untouched.commit(other);
    assertThat(replica.ledger.resume(APEX).pieces()).isZero();
    assertThat(replica.records()).isEqualTo(untouched.records());
    assertThat(replica.zone().head()).isEqualTo(untouched.zone().head());
    assertThat(replica.keys()).isEqualTo(untouched.keys());
  }

  @Test
  void namesThatShareATagAreToldApart() {
    Map<Integer, Name> seen = new HashMap<>();
    Name second;
    int i = 0;
    do {
      second = Name.of("h" + i++ + ".earth.");
    } while (seen.putIfAbsent(second.tag(), second) == null);
    List<Rr> twins =
        Stream.of(seen.get(second.tag()), second)
            .map(name -> new Rr(name, Type.A, 60, new byte[4]))
            .toList();
    for (Rr deleted : twins) {
      RandomEdits model = new RandomEdits(1, 1);
      Island origin = new Island(model);
      Island replica = new Island(model);
      origin.commit(
          new Delta(Serials.with(model.soa, 2), List.of(), twins),
          new Delta(Serials.with(model.soa, 3), List.of(deleted), List.of()));
      replica.pullFrom(origin, 1);
      assertThat(replica.records()).hasSize(2).doesNotContain(deleted);
    }
  }

  @Test
  void aCopyInPartsInstallsAtItsHeadAndAnAlteredOneDoesNot() {
    RandomEdits model = new RandomEdits(2, 0);
    Island origin = new Island(model);
    Island replica = new Island(model);
    origin.commit(Stream.generate(() -> model.next(500, 1)).limit(5).toArray(Delta[]::new));
    Random random = new Random(2);
    List<Rr> large =
        IntStream.range(0, 40)
            .mapToObj(
                i -> {
                  byte[] data = new byte[60_000];
                  random.nextBytes(data);
                  return new Rr(Name.of("large.earth."), 731, 60, data);
                })
            .toList();
    origin.commit(new Delta(Serials.with(model.soa, 99), List.of(), large));
    List<byte[]> parts = new ArrayList<>();
    CopyCodec.encode(origin.zone()).forEachRemaining(parts::add);
    assertThat(parts).hasSizeGreaterThan(2).allMatch(part -> part.length < 1_000_000);
    Function<List<byte[]>, Zone> build =
        some -> {
          ZoneEditor.Builder builder = replica.zones.newBuilder(APEX);
          some.forEach(part -> CopyCodec.decode(part, builder::add));
          return builder.finish();
        };
    assertThatThrownBy(
            () ->
                replica.ledger.install(
                    build.apply(parts.subList(0, 1)), INFO, origin.zone().head()))
        .hasMessageContaining("digest");
    replica.ledger.install(build.apply(parts), INFO, origin.zone().head());
    assertThat(replica.records()).isEqualTo(origin.records());
  }

  @Test
  void aRefusedTransactionLeavesTheDraftAsItWas() {
    RandomEdits model = new RandomEdits(3, 7);
    Draft draft = new Island(model).ledger.draft(APEX);
    Head before = draft.head();
    Rr next = Serials.with(model.soa, 8);
    Rr address = new Rr(Name.of("a.earth."), Type.A, 60, new byte[4]);
    for (Delta bad :
        List.of(
            new Delta(model.soa, List.of(), List.of(address)),
            new Delta(next, List.of(address), List.of()),
            new Delta(next, List.of(), List.of(address, address)),
            new Delta(
                next,
                List.of(),
                List.of(address, new Rr(address.owner(), Type.CNAME, 60, APEX.wire()))),
            new Delta(
                next,
                List.of(),
                List.of(address, new Rr(Name.of("mars."), Type.A, 60, new byte[4]))))) {
      assertThatThrownBy(() -> draft.apply(bad)).isInstanceOf(Refusal.class);
      assertThat(draft.head()).isEqualTo(before);
      assertThat(draft.at(address.owner())).isEmpty();
    }
  }

  @Test
  void serialsAreFoundAcrossTheWrapAndAcrossGaps() {
    RandomEdits model = new RandomEdits(4, -1);
    Island island = new Island(model);
    island.commit(model.next(2, 1), model.next(2, 1));
    assertThat(island.ledger.sequenceOf(APEX, 0)).hasValue(1);
    assertThat(island.ledger.sequenceOf(APEX, -2)).isEmpty();
    assertThat(island.ledger.sequenceOf(APEX, 2)).isEmpty();
    island.commit(model.next(2, 10), model.next(2, 10));
    assertThat(island.ledger.sequenceOf(APEX, -1)).hasValue(0);
    assertThat(island.ledger.sequenceOf(APEX, 11)).hasValue(3);
    assertThat(island.ledger.sequenceOf(APEX, 21)).hasValue(4);
    assertThat(island.ledger.sequenceOf(APEX, 12)).isEmpty();
  }

  @Test
  void aLedgerThatStartsAgainFindsItsHistoryAsItWas() {
    RandomEdits model = new RandomEdits(6, 0);
    Island steady = new Island(model);
    Island restarted = new Island(model);
    for (int i = 0; i < 12; i++) {
      Delta delta = model.next(i % 3 == 0 ? 100 : 2, i == 7 ? 10 : 1);
      steady.commit(delta);
      restarted.commit(delta);
      restarted.ledger = new StoredLedger(restarted.store, restarted.zones);
      assertThat(restarted.ledger.historyBytes(APEX, 0))
          .isEqualTo(
              steady.ledger.history(APEX, 0, 1 << 20).stream()
                  .mapToLong(step -> step.stored().length)
                  .sum());
      assertThat(restarted.ledger.sequenceOf(APEX, 1)).hasValue(1);
    }
  }

  @Test
  void onlyHistoryThatWasReleasedGoes() {
    RandomEdits model = new RandomEdits(5, 0);
    Island island = new Island(model);
    for (int serial = 1; serial <= 300; serial++) {
      Rr large = new Rr(Name.of("n" + serial + ".earth."), 731, 60, new byte[60_000]);
      island.commit(new Delta(Serials.with(model.soa, serial), List.of(), List.of(large)));
    }
    island.ledger.release(APEX, 10);
    assertThat(island.ledger.oldestSequence(APEX)).isEqualTo(10);
    assertThat(island.ledger.history(APEX, 9, 1)).isEmpty();
    assertThat(island.ledger.history(APEX, 10, 1).getFirst().delta().serial()).isEqualTo(11);
    island.ledger.release(APEX, 300);
    long oldest = island.ledger.oldestSequence(APEX);
    assertThat(oldest).isGreaterThan(10);
    assertThat(island.ledger.historyBytes(APEX, oldest)).isGreaterThanOrEqualTo(16 << 20);
  }

  @Test
  void aReleaseAtEveryCommitSeldomScansAndLeavesWhatARestartedNodeWould() {
    RandomEdits model = new RandomEdits(5, 0);
    Island steady = new Island(model);
    Island restarted = new Island(model);
    Store counted =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  steady.scans += method.getName().equals("scan") ? 1 : 0;
                  return method.invoke(steady.store, arguments);
                });
    steady.ledger = new StoredLedger(counted, steady.zones);
    for (int serial = 1; serial <= 700; serial++) {
      Rr large = new Rr(Name.of("n" + serial + ".earth."), 731, 60, new byte[60_000]);
      restarted.ledger = new StoredLedger(restarted.store, restarted.zones);
      for (Island island : List.of(steady, restarted)) {
        island.commit(new Delta(Serials.with(model.soa, serial), List.of(), List.of(large)));
        island.ledger.release(APEX, serial);
      }
      assertThat(steady.ledger.oldestSequence(APEX))
          .isEqualTo(restarted.ledger.oldestSequence(APEX));
    }
    assertThat(steady.ledger.oldestSequence(APEX)).isGreaterThan(400);
    assertThat(steady.keys()).isEqualTo(restarted.keys());
    assertThat(steady.scans).isLessThan(40);
  }

  @Test
  void refusesAScriptThatSplitsOneNamesEditInTwo() {
    Island replica = new Island(new RandomEdits(1, 1));
    Name owner = Name.of("twice." + APEX);
    Draft draft = replica.ledger.draft(APEX);
    List<Edit> halves =
        Stream.of(1, 2)
            .map(host -> new Rr(owner, Type.A, 60, new byte[] {10, 0, 0, host.byteValue()}))
            .map(record -> new Edit(owner, 0, List.of(), List.of(record)))
            .toList();
    Rr soa = Serials.with(draft.soa(), Serials.of(draft.soa()) + 1);
    ScriptWriter writer = new ScriptWriter();
    writer.load(soa, halves);
    ByteWriter script = new ByteWriter();
    writer.script((Held) draft, script);
    byte[] segment = DeltaCodec.encode(List.<DeltaCodec.Scripted>of(script::toBytes));
    assertThatThrownBy(() -> draft.applyEncoded(DeltaCodec.open(segment), 1))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("twice, or as new");
  }

  @Test
  void aCopyGetsItsWholeHeadBackFromABriefOne() {
    RandomEdits model = new RandomEdits(1, 1);
    Island origin = new Island(model);
    Island replica = new Island(model);
    for (int chainBytes : new int[] {0, 32}) {
      Head brief = Ledger.Copy.briefHead(origin.zone().apex(), origin.zone().head());
      assertThat(brief.chain()).hasSize(chainBytes);
      replica.ledger.install(model.build(replica.zones), INFO, brief);
      assertThat(replica.zone().head()).isEqualTo(origin.zone().head());
      origin.commit(model.next(5, 1));
      assertThatThrownBy(() -> replica.ledger.install(model.build(replica.zones), INFO, brief))
          .hasMessageContaining("does not match its digest");
    }
  }

  @Property(tries = 1500, seed = "2")
  void aDamagedSegmentIsRefusedOrEndsAtAnotherHead(@ForAll long seed) {
    Random random = new Random(seed);
    RandomEdits model = new RandomEdits(seed, 1);
    model.next(10, 1);
    Island origin = new Island(model);
    Island replica = new Island(model);
    origin.commit(model.next(4, 1), model.next(4, 2));
    byte[] segment = DeltaCodec.encode(origin.ledger.history(APEX, 0, 1 << 20));
    segment[random.nextInt(segment.length)] = (byte) random.nextInt();
    Draft draft = replica.ledger.draft(APEX);
    try {
      draft.applyEncoded(DeltaCodec.open(segment), 2);
    } catch (MalformedException | Refusal refused) {
      return;
    }
    replica.ledger.commit(draft);
    if (draft.head().equals(origin.zone().head())) {
      assertThat(replica.records()).isEqualTo(origin.records());
    }
  }
}
