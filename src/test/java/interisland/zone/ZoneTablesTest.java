package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.jimfs.Jimfs;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Verdict.Kind;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class ZoneTablesTest {
  private static final Name APEX = Name.of("earth.");
  private static final ZoneInfo INFO = new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN);
  private static final Head HEAD = new Head(1, 2, new byte[] {3}, new byte[] {4});
  private static final Rr SOA = new Rr(APEX, Type.SOA, 60, new byte[22]);
  private static final Rr NS = new Rr(APEX, Type.NS, 60, Name.of("ns.luna.").wire());

  private final ZoneTables tables = new ZoneTables();

  @BeforeEach
  void installZone() {
    tables.install(build(), INFO, HEAD);
  }

  @Test
  void everySnapshotKeepsItsVersionThroughRepackingSplittingAndSaving() throws IOException {
    Random random = new Random(1);
    Map<Name, List<Rr>> model = new HashMap<>(Map.of(APEX, List.of(NS)));
    Map<Zone, Map<Name, List<Rr>>> versions = new LinkedHashMap<>();
    try (FileSystem files = Jimfs.newFileSystem()) {
      for (int step = 1; step <= 60_000; step++) {
        Name name = randomName(random);
        if (random.nextInt(step > 40_000 ? 2 : 5) == 0) {
          model.remove(name);
        } else {
          model.put(name, List.of(opaque(name, random.nextInt(300), step)));
        }
        tables.put(APEX, name, model.getOrDefault(name, List.of()));
        if (step % 7 == 0) {
          zone(tables);
        }
        if (step % 12_000 == 0) {
          versions.put(zone(tables), new HashMap<>(model));
          System.gc();
        }
        if (step == 30_000) {
          tables.save(files.getPath("zones")).run();
          tables.load(files.getPath("zones"));
        }
      }
    }
    versions.forEach(ZoneTablesTest::assertHolds);
  }

  @Test
  void aRevisionShowsOnlyOnceCommittedAndAnAbandonedOneLeavesNoTrace() throws IOException {
    Random random = new Random(3);
    Map<Name, List<Rr>> model = new HashMap<>(Map.of(APEX, List.of(NS)));
    for (int round = 0; round < 30; round++) {
      Revision revision = tables.revise(APEX);
      Map<Name, List<Rr>> next = new HashMap<>(model);
      for (int edits = 1 << random.nextInt(13); edits > 0; edits--) {
        Name name = randomName(random);
        next.compute(
            name,
            (_, _) ->
                random.nextInt(3) == 0 ? null : List.of(opaque(name, random.nextInt(300), 1)));
        byte[] records = Records.pack(next.getOrDefault(name, List.of()));
        revision.seek(name.wire(), 0, name.length(), name.hash());
        revision.put(name.wire(), 0, name.length(), name.hash(), records, records.length);
      }
      tables.setInfo(APEX, INFO);
      assertHolds(zone(tables), model);
      if (round == 20) {
        try (FileSystem files = Jimfs.newFileSystem()) {
          tables.save(files.getPath("zones")).run();
          tables.load(files.getPath("zones"));
        }
        assertThat(revision.isOpen()).isFalse();
      } else if (round % 2 == 1) {
        tables.commit(revision, SOA, HEAD);
        model = next;
      }
      System.gc();
    }
    assertHolds(zone(tables), model);
  }

  @Test
  void theListenerHearsOfACommitOnlyIfTheZoneIsWithheldOrChangedOtherwise() {
    zone(tables);
    List<Name> heard = new ArrayList<>();
    tables.onChange(heard::add);
    Runnable commit = () -> tables.commit(tables.revise(APEX), SOA, HEAD);
    commit.run();
    zone(tables);
    assertThat(heard).isEmpty();

    tables.setInfo(APEX, INFO);
    commit.run();
    zone(tables);
    assertThat(heard).hasSize(1);

    tables.bar(APEX, true);
    zone(tables);
    commit.run();
    zone(tables);
    assertThat(heard).hasSize(3);
  }

  @Test
  void aCalmTableIsTidiedUnderItsSnapshotAndItsCheckpointStillLoads() throws IOException {
    Random random = new Random(4);
    Map<Name, List<Rr>> model = new HashMap<>(Map.of(APEX, List.of(NS)));
    for (int step = 0; step < 200_000; step++) {
      Name name = randomName(random);
      model.compute(
          name,
          (_, _) -> random.nextInt(40) == 0 ? null : List.of(opaque(name, random.nextInt(300), 1)));
      tables.put(APEX, name, model.getOrDefault(name, List.of()));
    }
    Zones snapshot = tables.snapshot();
    TableZone zone = (TableZone) zone(tables);
    LongSupplier bytes =
        () -> zone.table().layout().shards().stream().mapToLong(Shard::capacity).sum();
    long before = bytes.getAsLong();
    for (int turn = 0; turn < 50; turn++) {
      tables.tidy();
    }
    assertThat(bytes.getAsLong()).isLessThan(before * 9 / 10);
    assertThat(tables.snapshot()).isSameAs(snapshot);
    try (FileSystem files = Jimfs.newFileSystem()) {
      Runnable save = tables.save(files.getPath("zones"));
      model.keySet().stream()
          .filter(name -> !name.equals(APEX))
          .forEach(name -> tables.put(APEX, name, List.of()));
      System.gc();
      assertHolds(zone, model);
      save.run();
      tables.load(files.getPath("zones"));
    }
    assertHolds(zone(tables), model);
  }

  @Test
  void readersSeeOneVersionWhileTheWriterGoesOn() {
    List<Name> names = IntStream.range(0, 300).mapToObj(i -> Name.of(i + ".earth.")).toList();
    AtomicReference<Zone> shown = new AtomicReference<>(zone(tables));
    AtomicBoolean done = new AtomicBoolean();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              while (!done.get()) {
                Zone zone = shown.get();
                Stream<List<Integer>> ttls =
                    names.stream().map(name -> zone.at(name).stream().map(Rr::ttl).toList());
                assertThat(ttls.distinct()).hasSize(1);
              }
            });
    for (int round = 0; round < 1500; round++) {
      for (Name name : names) {
        tables.put(APEX, name, List.of(opaque(name, 20, round)));
      }
      shown.set(zone(tables));
    }
    done.set(true);
    reader.join();
  }

  @Test
  void memoryOfDroppedSnapshotsIsGivenBack() throws InterruptedException {
    Name name = Name.of("big.earth.");
    long before = ZoneTables.offHeapBytes();
    for (int round = 0; round < 2000; round++) {
      tables.put(APEX, name, List.of(opaque(name, 60_000, round)));
      zone(tables);
    }
    for (int tries = 0; tries < 100 && ZoneTables.offHeapBytes() > before + (1 << 20); tries++) {
      System.gc();
      Thread.sleep(20);
    }
    assertThat(ZoneTables.offHeapBytes()).isLessThanOrEqualTo(before + (1 << 20));
    assertThat(zone(tables).at(name)).containsExactly(opaque(name, 60_000, 1999));
  }

  @Test
  void oneBuiltZoneServesTwoEditorsApart() {
    Zone built = build();
    ZoneTables other = new ZoneTables();
    Name name = Name.of("a.earth.");
    tables.install(built, INFO, HEAD);
    tables.put(APEX, name, List.of(opaque(name, 1, 1)));
    other.install(built, INFO, HEAD);
    other.put(APEX, name, List.of(opaque(name, 2, 2)));
    assertThat(built.at(name)).isEmpty();
    assertThat(zone(tables).at(name)).containsExactly(opaque(name, 1, 1));
    assertThat(zone(other).at(name)).containsExactly(opaque(name, 2, 2));
  }

  @Test
  void theLongestApexWinsUnlessAClaimLiesBetween() {
    for (int i = 0; i < 500; i++) {
      tables.installPartial(Name.of("z" + i + ".earth."), INFO, HEAD);
    }
    tables.remove(Name.of("z7.earth."));
    Claim luna = new Claim(Name.of("luna.earth."), "luna", false);
    tables.setClaims(List.of(new Claim(APEX, "earth", true), luna));
    Zones zones = tables.snapshot();
    assertThat(tables.snapshot()).isSameAs(zones);
    assertThat(zones.all()).hasSize(500);
    assertThat(zones.enclosing(Name.of("a.z8.earth.")).apex()).isEqualTo(Name.of("z8.earth."));
    assertThat(zones.enclosing(Name.of("a.z7.earth.")).apex()).isEqualTo(APEX);
    assertThat(zones.enclosing(Name.of("a.luna.earth."))).isNull();
    assertThat(zones.claim(Name.of("a.luna.earth."))).isEqualTo(luna);
    assertThat(zones.claim(Name.of("mars."))).isNull();
  }

  @Test
  void savesEverythingAndNoticesAnyDamage() throws IOException {
    Name apex = Name.of("luna.");
    Name name = Name.of("a.cut.luna.");
    Verdict verdict =
        new Verdict(
            Kind.DELEGATED,
            List.of(new Rr(name.parent(), Type.NS, 5, name.wire())),
            List.of(new Rr(name, Type.A, 5, new byte[4])));
    tables.installPartial(apex, INFO.with(Behind.REPLIES, true), HEAD);
    tables.hold(apex, name, verdict);
    tables.setConfirmedAt("earth", 77);
    tables.setClaims(List.of(new Claim(apex, "luna", true)));
    try (FileSystem files = Jimfs.newFileSystem()) {
      Path file = files.getPath("zones");
      Runnable save = tables.save(file);
      tables.hold(apex, name, null);
      save.run();
      assertThat(tables.snapshot().get(apex).verdict(name)).isNull();
      tables.load(file);
      Zones zones = tables.snapshot();
      assertThat(zones.get(apex).verdict(name)).isEqualTo(verdict);
      assertThat(zones.get(apex).names()).containsExactly(name);
      assertThat(zones.get(apex).info().withheld()).isTrue();
      assertThat(zones.get(APEX).head()).isEqualTo(HEAD);
      assertThat(zones.get(APEX).soa()).isEqualTo(SOA);
      assertThat(zones.confirmedAt("earth")).isEqualTo(77);
      assertThat(zones.claim(name).island()).isEqualTo("luna");

      byte[] good = Files.readAllBytes(file);
      for (int at = 0; at < good.length; at++) {
        byte[] flipped = good.clone();
        flipped[at] ^= 0x10;
        for (byte[] bad : List.of(flipped, Arrays.copyOf(good, at))) {
          Files.write(file, bad);
          assertThatThrownBy(() -> tables.load(file)).isInstanceOf(MalformedException.class);
        }
      }
      assertThat(tables.snapshot()).isSameAs(zones);
    }
  }

  @Test
  void theBuilderMergesScatteredRecordsAndKeepsSignatureTtls() {
    Name big = Name.of("big.earth.");
    Name signed = Name.of("signed.earth.");
    List<Rr> records = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      records.add(new Rr(big, Type.A, 9000 - i, new ByteWriter().u32(i % 4000).toBytes()));
      records.add(new Rr(signed, Type.RRSIG, i % 2, new byte[] {(byte) (i % 2)}));
    }
    Zone zone = build(records.toArray(Rr[]::new));
    assertThat(zone.at(big)).hasSize(4000).isSorted().allMatch(record -> record.ttl() == 4001);
    assertThat(zone.at(signed)).extracting(Rr::ttl).containsExactly(0, 1);
  }

  @Test
  void theBuilderRefusesBrokenZonesByOwner() {
    Name name = Name.of("a.earth.");
    Rr alias = new Rr(name, Type.CNAME, 1, APEX.wire());
    assertThatThrownBy(() -> build(alias, NS, opaque(name, 1, 1)))
        .hasMessageStartingWith("a.earth. has a CNAME beside other data");
    assertThatThrownBy(() -> build(alias, new Rr(name, Type.CNAME, 1, name.wire())))
        .hasMessage("a.earth. has more than one CNAME record");
    assertThatThrownBy(() -> build(opaque(Name.of("mars."), 1, 1)))
        .hasMessage("mars. is outside the zone earth.");
    assertThatThrownBy(() -> build(new Rr(name, Type.ANY, 1, new byte[0])))
        .hasMessageContaining("cannot hold");
    assertThatThrownBy(() -> build(new Rr(name, Type.MX, 1, new byte[1])))
        .hasMessageContaining("bad data");
    assertThatThrownBy(() -> build(Serials.with(SOA, 9))).hasMessageContaining("SOA");
    assertThatThrownBy(() -> ZoneRules.check(APEX, APEX, List.of())).hasMessageContaining("NS");
  }

  private static void assertHolds(Zone zone, Map<Name, List<Rr>> model) {
    assertThat(zone.size()).isEqualTo(model.size());
    assertThat(zone.names())
        .containsExactlyElementsOf(model.keySet().stream().sorted(NameTrie.HASH_ORDER).toList());
    Set<Name> existing = new HashSet<>();
    model.forEach(
        (name, records) -> {
          Namesakes alike = new Namesakes();
          ((TableZone) zone).table().withTag(name.tag(), alike);
          assertThat(
                  IntStream.range(0, alike.count())
                      .mapToObj(rank -> Name.fromWire(alike.name(rank))))
              .isSorted()
              .containsOnlyOnce(name);
          existing.addAll(List.of(name, name.parent(), name.parent().parent()));
        });
    Random random = new Random(2);
    for (int i = 0; i < 10_000; i++) {
      Name name = randomName(random);
      Kind kind = existing.contains(name) ? Kind.EXISTS : Kind.ABSENT;
      assertThat(zone.verdict(name))
          .isEqualTo(new Verdict(kind, model.getOrDefault(name, List.of()), List.of()));
    }
  }

  private static Name randomName(Random random) {
    String name = "d" + random.nextInt(2500) + ".earth.";
    for (int depth = random.nextInt(3); depth > 0; depth--) {
      name = "n" + random.nextInt(2) + "." + name;
    }
    return Name.of(name);
  }

  private static Rr opaque(Name owner, int bytes, int ttl) {
    return new Rr(owner, 731, ttl, new byte[bytes]);
  }

  private static Zone build(Rr... records) {
    ZoneBuilder builder = new ZoneBuilder(APEX);
    List.of(NS, SOA, SOA).forEach(builder::add);
    List.of(records).forEach(builder::add);
    return builder.finish();
  }

  private static Zone zone(ZoneTables editor) {
    return editor.snapshot().get(APEX);
  }
}
