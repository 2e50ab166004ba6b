package interisland.origin.update;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.dns.access.Scope;
import interisland.zone.Claim;
import interisland.zone.NameRoom;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.StoredLedger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

class UpdaterTest {
  private static final InetAddress CLIENT = InetAddress.getLoopbackAddress();
  private static final int LARGE = 20_000;
  private static final Name EARTH = Name.of("earth.");
  private static final String WWW = "www.earth. 60 IN A 10.0.0.1";
  private static final String SECOND = "www.earth. 60 IN A 10.0.0.2";
  private static final String SERVER = "earth. 60 IN NS ns.earth.";

  private final Scheduler scheduler = new Scheduler();
  private final ZoneTables tables = new ZoneTables();
  private final LocalReplica replica = new LocalReplica("earth", tables, scheduler, () -> 5);
  private final Ledger ledger = new StoredLedger(replica.state.store(), tables);
  private final UpdateSubject subject =
      replica.state.add(new UpdateSubject(replica.state, ledger, Name.of("copy.")::equals));
  private final Updater updater = new Updater(subject, replica);
  private boolean revoked;

  @BeforeEach
  void createZones() {
    create("earth.", "earth", 1);
    create("wrap.", "earth", 0xffffffffL);
    create("copy.", "earth", 1);
    create("luna.", "luna", 1);
  }

  @Test
  void anAdditionJoinsItsSetAndGivesItItsTtl() {
    assertThat(apply(add(SECOND)).serials()).containsEntry(EARTH, 2);
    assertThat(at("www.earth.")).containsExactly(WWW, SECOND);
    apply(add("www.earth. 5 A 10.0.0.3", "www.earth. 7 A 10.0.0.1"));
    assertThat(at("www.earth.")).hasSize(3).allMatch(text -> text.contains(" 7 IN "));
  }

  @Test
  void eachTransactionKeepsItsAuthorAndOneForbiddenEditRefusesAllOfIt() {
    var names = List.of(ZonePattern.of("*.earth."));
    Sender pump =
        Sender.UNKNOWN.as(new Editor("pump", "10.0.0.7", new Scope(names, Set.of(Type.A))));
    Sender ops = Sender.UNKNOWN.as(new Editor("ops", "::1", Scope.ALL));
    String[] many =
        IntStream.range(0, LARGE)
            .mapToObj("h%d.earth. 60 A 10.0.0.1"::formatted)
            .toArray(String[]::new);
    var first = updater.apply(List.of(add(SECOND), add("a.earth. 60 A 10.0.0.1")), () -> {}, pump);
    var _ = updater.apply(List.of(add("b.earth. 60 TXT b")), () -> {}, ops);
    scheduler.runFor(1000);
    var large =
        updater.apply(
            List.of(add(many), add("c.earth. 60 A 10.0.0.1", "c.earth. 60 TXT c")), () -> {}, pump);
    scheduler.runFor(1000);

    assertThat(first.join().count()).isEqualTo(2);
    assertThat(large.join().refusal()).hasMessageContaining("may not change c.earth. TXT");
    assertThat(at("c.earth.")).isEmpty();
    long start = ledger.oldestSequence(EARTH);
    assertThat(IntStream.rangeClosed(1, 4).mapToObj(step -> ledger.author(EARTH, start + step)))
        .extracting("by")
        .containsExactly("pump", "pump", "ops", "pump");
  }

  @Test
  void aKeyForOneNameDoesNotDeleteItsDelegationWithAllOfItsSets() {
    apply(add("wiki.earth. 60 NS ns.test."));
    Update deletion = new Update(EARTH.toDnsjava());
    deletion.delete(Name.of("wiki.earth.").toDnsjava());
    var wiki = ZonePattern.of("wiki.earth.");
    Function<List<ZonePattern>, CompletableFuture<Integer>> sendWith =
        names -> {
          var key = new Editor("wiki", "::1", new Scope(names, null));
          var arrival =
              new Updater.Arrival(InetAddress.getLoopbackAddress(), Updater.NO_CONNECTION, 0, key);
          var rcode = updater.update(deletion, arrival, () -> true, () -> {});
          scheduler.runFor(1000);
          return rcode;
        };

    assertThat(sendWith.apply(List.of(wiki, ZonePattern.of("*.dhcp.earth."))))
        .isCompletedExceptionally();
    assertThat(at("wiki.earth.")).hasSize(1);
    assertThat(sendWith.apply(List.of(wiki, ZonePattern.of("*.wiki.earth."))))
        .isCompletedWithValue(0);
    assertThat(at("wiki.earth.")).isEmpty();
  }

  @Test
  void whatChangesNothingSucceedsAndKeepsTheSerial() {
    Applied applied =
        apply(add(WWW), edit(List.of(SECOND), List.of()), edit(List.of(WWW), List.of(WWW)), add());
    assertThat(applied).isEqualTo(new Applied(4, Map.of(EARTH, 1), null));
    apply(edit(List.of("www.earth. 0 A 10.0.0.1"), List.of("www.earth. 9 CNAME earth.")));
    assertThat(at("www.earth.")).containsExactly("www.earth. 9 IN CNAME earth.");
  }

  @Test
  void aSmallUpdateOfManyLargeNamesIsCutByWhatTheyHold() {
    List<Rr> retimed = new ArrayList<>();
    for (int n = 0; n < 100; n++) {
      Name owner = Name.of("p" + n + ".earth.");
      List<Rr> set = new ArrayList<>();
      for (int i = 0; i < 250; i++) {
        byte[] data = new byte[1000];
        data[0] = (byte) i;
        set.add(new Rr(owner, 65_300, 300, data));
      }
      apply(new Transaction(EARTH, List.of(), set));
      retimed.add(new Rr(owner, 65_300, 60, new byte[1]));
    }
    long before = replica.state.position();
    assertThat(apply(new Transaction(EARTH, List.of(), retimed)).refusal()).isNull();
    assertThat(replica.state.position() - before).isGreaterThan(100);
    assertThat(zone().at(Name.of("p99.earth."))).hasSize(251).allMatch(rr -> rr.ttl() == 60);

    before = replica.state.position();
    List<Transaction> each =
        retimed.stream().map(rr -> new Transaction(EARTH, List.of(rr), List.of())).toList();
    assertThat(replica.await(updater.apply(each)).count()).isEqualTo(100);
    assertThat(replica.state.position() - before).isEqualTo(100);
  }

  @Test
  void aSetCannotOutgrowAMessageInAZoneWithASecondary() {
    assertThat(apply(set("old", 0, 70)).refusal()).isNull();
    subject.connect(EARTH::equals);
    assertThat(apply(set("keys", 0, 64)).refusal()).isNull();
    assertThat(apply(set("keys", 64, 65)).refusal()).hasMessageContaining("BIND");
    assertThat(apply(set("pieces", 0, 250)).refusal()).hasMessageContaining("BIND");
    assertThat(apply(set("old", 70, 71)).refusal()).isNull();
    assertThat(at("keys.earth.")).hasSize(64);
  }

  @ParameterizedTest
  @CsvSource({
    "APL, 1:10.0.%d.0/24, 64",
    "SPF, s%d, 64",
    "HTTPS 1 ., key%d=a, 62",
    "SVCB 1 a.earth., key%d=a, 62"
  })
  void norCanARecordHaveMoreFieldsThanNsdHolds(String head, String item, int most) {
    IntFunction<Transaction> adding =
        count -> {
          String items =
              IntStream.range(100, 100 + count).mapToObj(item::formatted).collect(joining(" "));
          Rr record = RecordText.parse("x.earth. 60 IN " + head + " " + items);
          return new Transaction(EARTH, List.of(), List.of(record));
        };
    assertThat(apply(adding.apply(most + 1)).refusal()).hasMessageContaining("over " + most);
    assertThat(apply(adding.apply(most)).refusal()).isNull();
    assertThat(at("x.earth.")).hasSize(1);
  }

  @Test
  void norANameMoreTypesThanBindHolds() {
    List<Rr> all =
        IntStream.range(1000, 1101)
            .mapToObj(type -> new Rr(Name.of("x.earth."), type, 60, new byte[1]))
            .toList();
    assertThat(apply(new Transaction(EARTH, List.of(), all.subList(0, 100))).refusal()).isNull();
    assertThat(apply(new Transaction(EARTH, List.of(), all.subList(100, 101))).refusal())
        .hasMessageContaining("over 100 types");
    assertThat(apply(new Transaction(EARTH, List.of(), all)).refusal())
        .hasMessageContaining("over 100 types");
    assertThat(at("x.earth.")).hasSize(100);
  }

  @Test
  void aCommandRefusesToEditANameThatIsPastTheIslandsRoom() {
    apply(set("keys", 0, 100));
    ledger.setNameRoom(new NameRoom(100_000));
    Transaction deletion = new Transaction(EARTH, set("keys", 0, 1).adds(), List.of());
    assertThat(apply(deletion).refusal()).hasMessageContaining("too large for the heap");
    assertThat(apply(set("new", 0, 49)).refusal()).hasMessageContaining("too large for the heap");
    assertThat(apply(set("below.keys", 0, 47)).refusal()).isNull();
    ledger.setNameRoom(NameRoom.ANY);
    assertThat(apply(deletion).refusal()).isNull();
    assertThat(at("keys.earth.")).hasSize(99);
  }

  /** Adds records of 1,000 bytes to one set. */
  private static Transaction set(String label, int from, int to) {
    List<Rr> records = new ArrayList<>();
    for (int i = from; i < to; i++) {
      byte[] data = new byte[1000];
      data[0] = (byte) i;
      records.add(new Rr(Name.of(label + ".earth."), 65_300, 300, data));
    }
    return new Transaction(EARTH, List.of(), records);
  }

  @Test
  void whatASecondaryWouldRefuseIsRefused() {
    apply(add("a.b.d.earth. 1 A 1.1.1.1", "e.earth. 1 DNAME a.", "c.earth. 1 CNAME a."));
    Map.of(
            "x.earth. 1 TLSA \\# 3 030101", "has bad TLSA data",
            "*.earth. 1 NS a.", "is a wildcard",
            "earth. 1 DS 1 13 99 ab", "belongs in the parent",
            "x.earth. 1 NSEC3 1 0 0 - 2t7b4g4vsa5smi47k61mv5bv1a22bojr A", "must be a hash",
            "d.earth. 1 DNAME a.", "d.earth. cannot have both a DNAME and names below",
            "y.x.e.earth. 1 A 1.1.1.1", "e.earth. cannot have both a DNAME and names below",
            "e.earth. 1 NS a.", "both DNAME and NS",
            "c.earth. 1 KEY 256 3 13 AQNR", "both CNAME and KEY")
        .forEach(
            (text, cause) -> {
              Applied applied = apply(add(WWW), add(text), add(SECOND));
              assertThat(applied.count()).isOne();
              assertThat(applied.refusal()).hasMessageContaining(cause);
            });
    assertThat(apply(add("f.earth. 1 DNAME a.", "x.f.earth. 1 A 1.1.1.1")).count()).isZero();
    assertThatThrownBy(() -> send(update -> update.add(record("x.e.earth. 1 A 1.1.1.1"))))
        .hasMessageContaining("names below");
    assertThatThrownBy(() -> send(update -> update.add(record("*.earth. 1 NS a."))))
        .hasMessageContaining("is a wildcard");
    assertThat(Serials.of(zone().soa())).isEqualTo(2);
    assertThat(
            apply(edit(List.of("a.b.d.earth. 1 A 1.1.1.1"), List.of("d.earth. 1 DNAME a.")))
                .refusal())
        .isNull();
  }

  @Test
  void aBadRecordThatIsAlreadyStoredIsShownAndCanBeDeleted() {
    String bad = "www.earth. 60 IN TLSA \\# 3 030101";
    replica.entry(
        () -> {
          Draft draft = ledger.draft(EARTH);
          draft.apply(new Delta(Serials.with(draft.soa(), 2), List.of(), add(bad).adds()));
          ledger.commit(draft);
        });
    apply(add(SECOND));
    assertThat(at("www.earth.")).containsExactly(WWW, SECOND, bad);
    apply(edit(List.of(bad), List.of()));
    assertThat(at("www.earth.")).containsExactly(WWW, SECOND);
  }

  @Test
  void aServiceInstanceKeepsItsCaseAndMatchesInAny() {
    String pointer = "_ipp._tcp.earth. 1 IN PTR %s._ipp._tcp.earth.";
    apply(add(pointer.formatted("lab")), add(pointer.formatted("Lab")));
    assertThat(at("_ipp._tcp.earth.")).containsExactly(pointer.formatted("Lab"));
    apply(edit(List.of(pointer.formatted("LAB")), List.of()));
    assertThat(at("_ipp._tcp.earth.")).isEmpty();
  }

  @Test
  void aPointerFromAFileCanBeDeleted() {
    String pointer = "_ipp._tcp.earth. 1 IN PTR Lab._ipp._tcp.earth.";
    String file = "earth. 60 SOA a. b. 1 1 1 1 1\n" + SERVER + "\n" + pointer;
    ZoneInfo info = new ZoneInfo("earth", 1, ZoneInfo.WITH_ORIGIN);
    replica.entry(() -> ledger.create(ZoneFiles.parse(file, "earth."), info, 1));
    assertThat(at("_ipp._tcp.earth.")).containsExactly(pointer);
    apply(edit(List.of(pointer), List.of()));
    assertThat(at("_ipp._tcp.earth.")).isEmpty();
  }

  @Test
  void onlyASignerChangesASignedZone() {
    String signature = "%s 60 RRSIG %s 13 1 60 20400101000000 20200101000000 1 earth. %s";
    String soa = "earth. 60 SOA ns.earth. a.earth. %d 1 1 1 1";
    List<String> old =
        List.of(
            signature.formatted("earth.", "SOA", "old1"),
            signature.formatted("www.earth.", "A", "old2"));
    String newSoa = signature.formatted("earth.", "SOA", "new1");
    String newA = signature.formatted("www.earth.", "A", "new2");
    assertThat(apply(add(soa.formatted(2), old.getFirst(), old.getLast())).refusal()).isNull();
    for (Transaction unsigned : List.of(add(SECOND), add(soa.formatted(9)), add(newSoa))) {
      assertThat(apply(unsigned).refusal()).hasMessageContaining("the signature of earth. SOA");
    }
    assertThat(apply(edit(old.subList(0, 1), List.of(soa.formatted(3), newSoa, SECOND))).refusal())
        .hasMessageContaining("the signature of www.earth. A");
    assertThat(apply(edit(old, List.of(soa.formatted(3), newSoa, newA, SECOND))).serials())
        .containsEntry(EARTH, 3);
    assertThat(apply(edit(List.of(newSoa, newA, SECOND), List.of())).serials())
        .as("it may be made unsigned")
        .containsEntry(EARTH, 4);
  }

  @Test
  void theSerialWrapsThroughZero() {
    Name zone = Name.of("wrap.");
    for (int serial = 0; serial < 2; serial++) {
      Rr record = RecordText.parse("a.wrap. 1 TXT " + serial);
      assertThat(apply(new Transaction(zone, List.of(), List.of(record))).serials())
          .containsEntry(zone, serial);
    }
  }

  @Test
  void anSoaSetsItsFieldsAndOnlyANewerSerial() {
    assertThat(apply(add("earth. 9 SOA a. b. 0 5 5 5 5")).serials()).containsEntry(EARTH, 2);
    assertThat(zone().soa()).hasToString("earth. 9 IN SOA a. b. 2 5 5 5 5");
    assertThat(apply(add("earth. 9 SOA a. b. 70 5 5 5 5")).serials()).containsEntry(EARTH, 70);
  }

  @Test
  void aLongListStopsAtTheFirstRefusal() {
    List<Transaction> list = new ArrayList<>();
    for (int i = 0; i < 12_000; i++) {
      list.add(
          i == 7000
              ? add("ok.earth. 1 A 1.1.1.1", "www.earth. 1 CNAME a.")
              : add("h" + i + ".earth. 1 A 1.1.1.1"));
    }
    Applied applied = replica.await(updater.apply(list));
    assertThat(applied.count()).isEqualTo(7000);
    assertThat(applied.refusal()).hasMessageContaining("www.earth. has a CNAME beside other data");
    assertThat(Serials.of(zone().soa())).isEqualTo(7001);
    assertThat(at("h6999.earth.")).hasSize(1);
    assertThat(at("ok.earth.")).isEmpty();
    assertThat(at("h11999.earth.")).isEmpty();
  }

  @Test
  void whatLookupsMayNotShowIsNeitherCountedNorGivenASerial() {
    replica.fenceDown = true;
    for (Transaction next : List.of(add(), add("www.earth. 1 CNAME a."), add("*.earth. 1 NS a."))) {
      Applied applied = apply(add(SECOND), next);
      assertThat(applied.refusal().reason()).isEqualTo(Refusal.Reason.UNAVAILABLE);
      assertThat(applied.count()).isZero();
      assertThat(applied.serials()).isEmpty();
    }
  }

  @Test
  void aZoneThatHasMovedTakesNoUpdate() {
    replica.entry(() -> tables.setClaims(List.of(new Claim(EARTH, "luna", false))));
    for (Transaction transaction : List.of(add(SECOND), large("a"))) {
      assertThat(apply(transaction).refusal()).hasMessageContaining("moved to the island luna");
    }
    assertThatThrownBy(() -> send(update -> update.add(record(SECOND))))
        .satisfies(refusedAs(Refusal.Reason.FORBIDDEN));
    assertThat(Serials.of(zone().soa())).isOne();
  }

  @Test
  void norALargeOneThatWasUnderWay() {
    CompletableFuture<Applied> underWay = updater.apply(List.of(large("a")));
    replica.entry(() -> tables.setClaims(List.of(new Claim(EARTH, "luna", false))));
    assertThat(replica.await(underWay).refusal()).hasMessageContaining("moved to the island luna");
    assertThat(Serials.of(zone().soa())).isOne();
  }

  @Test
  void refusalsNameTheirCause() {
    Map.of(
            "luna.",
            "belongs to the island luna",
            "copy.",
            "another server",
            "a.earth.",
            "in the zone earth.")
        .forEach(
            (zone, cause) ->
                assertThat(apply(new Transaction(Name.of(zone), List.of(), List.of())).refusal())
                    .hasMessageContaining(cause));
    assertThat(apply(add("a.mars. 1 A 1.1.1.1")).refusal()).hasMessageContaining("outside");
    assertThat(apply(edit(List.of(SERVER), List.of())).refusal()).hasMessageContaining("NS");
    replica.diskNearlyFull = true;
    assertThat(apply(add(SECOND)).refusal().reason()).isEqualTo(Refusal.Reason.DISK_FULL);
    assertThatThrownBy(() -> send(update -> update.add(record(SECOND))))
        .hasMessageContaining("disk");
    assertThat(Serials.of(zone().soa())).isEqualTo(1);
  }

  @Test
  void eachFailedPrerequisiteHasItsRcodeAndChangesNothing() {
    apply(add(SECOND, "a.empty.earth. 1 A 1.1.1.1"));
    Map<Consumer<Update>, Integer> cases = new LinkedHashMap<>();
    cases.put(update -> update.present(name("empty.earth.")), Rcode.NXDOMAIN);
    cases.put(update -> update.present(name("www.earth."), Type.TXT), Rcode.NXRRSET);
    cases.put(update -> update.absent(name("www.earth.")), Rcode.YXDOMAIN);
    cases.put(update -> update.absent(name("earth."), Type.SOA), Rcode.YXRRSET);
    cases.put(update -> update.present(record("www.earth. 0 A 10.0.0.1")), Rcode.NXRRSET);
    cases.put(update -> update.addRecord(record(WWW), Section.PREREQ), Rcode.FORMERR);
    cases.put(update -> update.absent(name("mars.")), Rcode.NOTZONE);
    cases.put(update -> update.delete(name("mars.")), Rcode.NOTZONE);
    cases.put(update -> update.delete(name("earth."), Type.AXFR), Rcode.FORMERR);
    var empty = org.xbill.DNS.Record.newRecord(name("earth."), Type.TXT, DClass.IN, 5);
    assertThatThrownBy(() -> send(update -> update.add(empty)))
        .hasMessageContaining("bad TXT data")
        .satisfies(refusedAs(Refusal.Reason.INVALID));
    cases.forEach(
        (fault, rcode) ->
            assertThat(send(fault.andThen(update -> update.add(record("new.earth. 1 A 1.1.1.1")))))
                .isEqualTo(rcode));
    assertThat(at("new.earth.")).isEmpty();
    int rcode =
        send(
            update -> {
              update.present(record("www.earth. 0 A 10.0.0.2"));
              update.present(record("www.earth. 0 A 10.0.0.1"));
              update.absent(name("empty.earth."));
              update.delete(name("www.earth."), Type.A);
            });
    assertThat(rcode).isEqualTo(Rcode.NOERROR);
    assertThat(at("www.earth.")).isEmpty();
    assertThatThrownBy(
            () ->
                replica.await(
                    updater.update(
                        new Update(name("mars.")),
                        new Updater.Arrival(CLIENT, Updater.NO_CONNECTION, 0, Editor.UNKNOWN),
                        () -> true,
                        () -> {})))
        .hasMessageContaining("there is no zone mars.")
        .satisfies(refusedAs(Refusal.Reason.NOT_FOUND));
    assertThatThrownBy(
            () ->
                replica.await(
                    updater.update(
                        new Update(name("luna.")),
                        new Updater.Arrival(CLIENT, Updater.NO_CONNECTION, 0, Editor.UNKNOWN),
                        () -> true,
                        () -> {})))
        .hasMessageContaining("belongs to the island luna")
        .satisfies(refusedAs(Refusal.Reason.FORBIDDEN));
    assertThat(
            replica.await(
                updater.update(
                    new Message(),
                    new Updater.Arrival(CLIENT, Updater.NO_CONNECTION, 0, Editor.UNKNOWN),
                    () -> true,
                    () -> {})))
        .isEqualTo(Rcode.FORMERR);
  }

  @Test
  void whatWouldBreakTheZoneIsSkippedInSilence() {
    apply(add("alias.earth. 1 CNAME a."));
    int rcode =
        send(
            update -> {
              update.add(record("www.earth. 1 CNAME a."));
              update.add(record("earth. 1 CNAME a."));
              update.add(record("alias.earth. 1 A 1.1.1.1"));
              update.add(record("earth. 1 SOA a. b. 2 5 5 5 5"));
              update.delete(name("earth."));
              update.delete(name("earth."), Type.NS);
              update.delete(name("earth."), Type.SOA);
              update.delete(record(SERVER));
            });
    assertThat(rcode).isEqualTo(Rcode.NOERROR);
    assertThat(Serials.of(zone().soa())).isEqualTo(2);
    assertThat(at("www.earth.")).containsExactly(WWW);
    send(update -> update.add(record("alias.earth. 1 CNAME b.")));
    assertThat(at("alias.earth.")).containsExactly("alias.earth. 1 IN CNAME b.");
  }

  @Test
  void concurrentUpdatesShareCommandsButNotSerials() {
    long before = replica.state.position();
    List<CompletableFuture<Integer>> results = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      Update update = new Update(name("earth."));
      update.present(name(i == 0 ? "earth." : "h" + (i - 1) + ".earth."));
      update.add(record("h" + i + ".earth. 1 A 1.1.1.1"));
      results.add(
          updater.update(
              update,
              new Updater.Arrival(CLIENT, Updater.NO_CONNECTION, 0, Editor.UNKNOWN),
              () -> true,
              () -> {}));
    }
    assertThat(results).allMatch(result -> replica.await(result) == Rcode.NOERROR);
    assertThat(Serials.of(zone().soa())).isEqualTo(1001);
    assertThat(replica.state.position() - before).isLessThan(10);
  }

  private void create(String apex, String origin, long serial) {
    String text =
        "$ORIGIN %s\n@ 60 SOA ns a %d 1 1 1 1\n NS ns\nwww A 10.0.0.1".formatted(apex, serial);
    ZoneInfo info = new ZoneInfo(origin, 1, ZoneInfo.WITH_ORIGIN);
    replica.entry(() -> ledger.create(ZoneFiles.parse(text, apex), info, 1));
  }

  private int send(Consumer<Update> filling) {
    Update update = new Update(name("earth."));
    filling.accept(update);
    try {
      return replica.await(
          updater.update(
              new Message(update.toWire()),
              new Updater.Arrival(CLIENT, Updater.NO_CONNECTION, 0, Editor.UNKNOWN),
              () -> true,
              () -> {}));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aLargeTransactionTakesEffectAtOnceAndOnlyItsZoneWaits() {
    var large = updater.apply(List.of(add(SECOND), large("a"), add("after.earth. 1 TXT x")));
    awaitBusy();
    assertThat(at("a0.earth.")).isEmpty();
    var sameZone = updater.apply(List.of(edit(List.of("a0.earth. 60 A 10.0.0.1"), List.of())));
    var second = updater.apply(List.of(large("b")));
    Rr elsewhere = RecordText.parse("a.wrap. 1 TXT x");
    assertThat(apply(new Transaction(Name.of("wrap."), List.of(), List.of(elsewhere))).count())
        .isOne();
    assertThat(large).isNotDone();
    assertThat(sameZone).isNotDone();

    assertThat(replica.await(large).count()).isEqualTo(3);
    replica.await(sameZone);
    assertThat(replica.await(second).count()).isOne();
    assertThat(at("a0.earth.")).isEmpty();
    assertThat(List.of("a1.earth.", "a19999.earth.", "b0.earth.", "after.earth."))
        .allMatch(name -> at(name).size() == 1);
    assertThat(zone().head().sequence()).isEqualTo(5);
    assertThat(IntStream.range(0, ledger.history(EARTH, 1, 1).getFirst().pieces()).boxed())
        .hasSizeGreaterThan(2)
        .flatMap(index -> ledger.piece(EARTH, 2, index).delta().adds())
        .hasSize(LARGE);
    assertThat(Ledger.Copy.of(zone()).digest()).isEqualTo(zone().head().digest());
  }

  @Test
  void anUpdateWaitsForThoseBeforeItOnItsConnectionAndForNoOther() {
    var large = updater.apply(List.of(large("a")));
    awaitBusy();
    Name wrap = Name.of("wrap.");
    var first =
        updater.update(
            adding("earth.", "host.earth. 1 A 1.1.1.1"),
            new Updater.Arrival(CLIENT, 7, 0, Editor.UNKNOWN),
            () -> true,
            () -> {});
    var second =
        updater.update(
            adding("wrap.", "alias.wrap. 1 CNAME host.earth."),
            new Updater.Arrival(CLIENT, 7, 0, Editor.UNKNOWN),
            () -> true,
            () -> {});
    Transaction other =
        new Transaction(wrap, List.of(), List.of(RecordText.parse("b.wrap. 1 TXT x")));
    var bothZones = updater.apply(List.of(add(SECOND), other));
    replica.await(
        updater.update(
            adding("wrap.", "a.wrap. 1 TXT x"),
            new Updater.Arrival(CLIENT, 8, 0, Editor.UNKNOWN),
            () -> true,
            () -> {}));
    assertThat(apply(other).count()).isOne();
    assertThat(List.of(large, first, second, bothZones)).noneMatch(CompletableFuture::isDone);
    replica.await(second);
    assertThat(at("host.earth.")).hasSize(1);
  }

  private static Update adding(String zone, String record) {
    Update update = new Update(name(zone));
    update.add(record(record));
    return update;
  }

  @Test
  void aLargeTransactionSurvivesARestartAndAChangeThatSlipsIn(@TempDir Path folder) {
    var large = updater.apply(List.of(large("a")));
    awaitBusy();
    replica.restart(folder);
    assertThat(scheduler.runUntil(() -> ledger.piece(EARTH, 1, 1) != null, 10_000)).isTrue();
    replica.entry(
        () -> {
          Draft draft = ledger.draft(EARTH);
          add(SECOND).over(draft).apply();
          ledger.commit(draft);
        });
    assertThat(replica.await(large).serials()).containsEntry(EARTH, 3);
    assertThat(at("www.earth.")).containsExactly(WWW, SECOND);
    assertThat(at("a7.earth.")).hasSize(1);
    assertThat(zone().size()).isEqualTo(LARGE + 2);
  }

  @Test
  void aLargeTransactionIsAsLooseAsASmallOne() {
    Transaction large = large("a");
    large.adds().addFirst(RecordText.parse("a5.earth. 10 A 10.0.0.2"));
    large.adds().add(RecordText.parse("earth. 60 SOA ns.earth. a.earth. 70 1 1 1 1"));
    List<Rr> deletes = List.of(RecordText.parse("a6.earth. 1 A 10.0.0.1"), RecordText.parse(WWW));
    assertThat(apply(new Transaction(EARTH, deletes, large.adds())).serials())
        .containsEntry(EARTH, 70);
    assertThat(at("a5.earth."))
        .containsExactly("a5.earth. 60 IN A 10.0.0.1", "a5.earth. 60 IN A 10.0.0.2");
    assertThat(at("a6.earth.")).hasSize(1);
    assertThat(at("www.earth.")).isEmpty();
    assertThat(apply(large("a")).serials()).as("it changes nothing").containsEntry(EARTH, 70);
  }

  @Test
  void aBadLargeTransactionChangesNothingAndAnAbandonedOneGivesWay() {
    Transaction bad = large("a");
    bad.adds().add(RecordText.parse("a5.earth. 60 CNAME earth."));
    assertThat(apply(bad, add(SECOND)).refusal()).hasMessageContaining("a5.earth.");
    assertThat(zone().head().sequence()).isZero();
    assertThat(ledger.piece(EARTH, 1, 0)).isNull();

    assertThat(replica.await(replica.state.propose(new UpdateCommand.Begin(EARTH)))).hasSize(1);
    assertThat(apply(large("b")).serials()).containsEntry(EARTH, 2);
  }

  @Test
  void updatesResumeWithinASecondOfTheDeathOfAnUploader() {
    replica.await(replica.state.propose(new UpdateCommand.Begin(EARTH)));
    var small = updater.apply(List.of(add(SECOND)));
    assertThat(scheduler.runUntil(small::isDone, 1000)).isTrue();
  }

  @Test
  void aSlowUploadEndsThoughUpdatesKeepComing() {
    Object id = replica.await(replica.state.propose(new UpdateCommand.Begin(EARTH))).getFirst();
    Object next = 0;
    for (int sent = 0; sent < 20 && next instanceof Integer index; sent++) {
      var _ = updater.apply(List.of(add("small" + sent + ".earth. 1 TXT x")));
      scheduler.runFor(1500);
      byte[] part = add("part" + index + ".earth. 1 TXT x").toPart(null);
      var command = new UpdateCommand.Part((Long) id, index, index == 3, part);
      next = replica.await(replica.state.propose(command)).getFirst();
    }
    assertThat(next).isInstanceOf(Applied.class);
    assertThat(IntStream.range(0, 4)).allMatch(i -> at("part" + i + ".earth.").size() == 1);
  }

  @Test
  void aLargeTransactionStartsOverIfItsZoneIsAddedAgainAsItWas() {
    var large = updater.apply(List.of(large("a")));
    assertThat(scheduler.runUntil(() -> ledger.piece(EARTH, 1, 1) != null, 10_000)).isTrue();
    create("earth.", "earth", 1);
    replica.await(large);
    assertThat(zone().size()).isEqualTo(LARGE + 2);
  }

  @Test
  void aRecordThatDiffersOnlyInTheCaseOfANameIsRefused() {
    for (String data :
        List.of("HTTPS 1 %s", "NSAP-PTR %s", "LP 1 %s", "IPSECKEY 1 3 2 %s AQID", "TALINK . %s")) {
      String old = "www.earth. 60 " + data.formatted("Svc.earth.");
      String respelt = "www.earth. 60 " + data.formatted("svc.earth.");
      assertThat(apply(add(old)).refusal()).isNull();
      assertThat(apply(add(respelt)).refusal()).hasMessageContaining("case of a name");
      assertThat(apply(edit(List.of(old), List.of(respelt))).refusal()).isNull();
      assertThat(apply(add(old)).refusal()).hasMessageContaining("case of a name");
    }
    String withProtocol = "b.earth. 60 HTTPS 1 Svc.earth. alpn=";
    assertThat(apply(add(withProtocol + "h2", withProtocol + "H2")).refusal()).isNull();
  }

  @Test
  void whatWaitsItsTurnIsNotSavedOnceItsCallerHasLostTheRight() {
    var first = updater.apply(List.of(large("a")));
    awaitBusy();
    var second = updater.apply(List.of(large("b")), this::requireRight, Sender.UNKNOWN);
    var small = updater.apply(List.of(add(SECOND)), this::requireRight, Sender.UNKNOWN);
    revoked = true;

    assertThat(replica.await(first).count()).isEqualTo(1);
    assertThat(replica.await(second).refusal()).hasMessage("revoked");
    assertThat(replica.await(small).refusal()).hasMessage("revoked");
    assertThat(zone().head().sequence()).isEqualTo(1);
  }

  @Test
  void aLargeTransactionEndsHalfWayOnceItsCallerHasLostTheRight() {
    var large = updater.apply(List.of(large("a")), this::requireRight, Sender.UNKNOWN);
    assertThat(scheduler.runUntil(() -> ledger.piece(EARTH, 1, 1) != null, 10_000)).isTrue();
    revoked = true;

    assertThat(replica.await(large).refusal()).hasMessage("revoked");
    assertThat(apply(add(SECOND)).serials()).containsEntry(EARTH, 2);
    assertThat(at("a0.earth.")).isEmpty();
  }

  private void requireRight() {
    if (revoked) {
      throw new Refusal(Refusal.Reason.FORBIDDEN, "revoked");
    }
  }

  private void awaitBusy() {
    assertThat(scheduler.runUntil(() -> subject.staging().busyZone() != null, 10_000)).isTrue();
  }

  private static Transaction large(String prefix) {
    List<Rr> adds = new ArrayList<>();
    for (int i = 0; i < LARGE; i++) {
      adds.add(RecordText.parse(prefix + i + ".earth. 60 A 10.0.0.1"));
    }
    return new Transaction(EARTH, List.of(), adds);
  }

  private Applied apply(Transaction... transactions) {
    return replica.await(updater.apply(List.of(transactions)));
  }

  private static Transaction add(String... adds) {
    return edit(List.of(), List.of(adds));
  }

  private static Transaction edit(List<String> deletes, List<String> adds) {
    return new Transaction(
        EARTH,
        deletes.stream().map(RecordText::parse).toList(),
        adds.stream().map(RecordText::parse).toList());
  }

  private Zone zone() {
    return replica.latest().zones().get(EARTH);
  }

  private List<String> at(String owner) {
    return zone().at(Name.of(owner)).stream().map(Rr::toString).toList();
  }

  private static org.xbill.DNS.Name name(String text) {
    return Name.of(text).toDnsjava();
  }

  private static org.xbill.DNS.Record record(String text) {
    return RecordText.parse(text).toDnsjava();
  }

  /** The reason decides the rcode. */
  private static Consumer<Throwable> refusedAs(Refusal.Reason reason) {
    return failure ->
        assertThat(Failures.cause(failure))
            .isInstanceOfSatisfying(
                Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(reason));
  }
}
