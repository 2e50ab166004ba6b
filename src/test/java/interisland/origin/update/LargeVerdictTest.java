package interisland.origin.update;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.journal.StoredLedger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** A transaction that goes in pieces gets the verdict that it would get whole. */
class LargeVerdictTest {
  private static final Name EARTH = Name.of("earth.");
  private static final String SOA = "earth. 60 SOA ns.earth. a.earth. %d 1 1 1 1";
  private static final String DNAME = "d.earth. 60 DNAME new.";
  private static final List<String> OWNERS =
      List.of("earth.", "a.earth.", "b.earth.", "x.a.earth.", "y.a.earth.", "z.x.a.earth.");

  /** An island with one zone. */
  private static final class Origin {
    final Scheduler scheduler = new Scheduler();
    final ZoneTables tables = new ZoneTables();
    final LocalReplica replica = new LocalReplica("earth", tables, scheduler, () -> 5);
    final StoredLedger ledger = new StoredLedger(replica.state.store(), tables);
    final Updater updater =
        new Updater(
            replica.state.add(new UpdateSubject(replica.state, ledger, _ -> false)), replica);

    Origin(List<String> records) {
      replica.state.keep(() -> {}, ledger::reload);
      String text = SOA.formatted(1) + "\nearth. 60 NS ns.\n" + String.join("\n", records);
      ZoneInfo info = new ZoneInfo("earth", 1, ZoneInfo.WITH_ORIGIN);
      replica.entry(() -> ledger.create(ZoneFiles.parse(text, "earth."), info, 1));
    }

    Applied apply(Transaction transaction) {
      return replica.await(updater.apply(List.of(transaction)));
    }

    /** Each owner's edits are a part, in this order. The step runs before the last part. */
    Applied applyInParts(Transaction whole, List<Name> owners, Runnable step) {
      List<Transaction> parts = new ArrayList<>();
      for (Name owner : owners) {
        parts.add(new Transaction(EARTH, at(owner, whole.deletes()), at(owner, whole.adds())));
      }
      List<Rr> soas = whole.adds().stream().filter(record -> record.type() == Type.SOA).toList();
      parts.add(new Transaction(EARTH, List.of(), soas));
      long id = (Long) give(new UpdateCommand.Begin(EARTH));
      Object next = 0;
      for (int sent = 1; next instanceof Integer index; sent++) {
        if (sent == parts.size()) {
          step.run();
        }
        byte[] part = parts.get(index).toPart(null);
        next = give(new UpdateCommand.Part(id, index, index == parts.size() - 1, part));
      }
      return (Applied) next;
    }

    private Object give(UpdateCommand command) {
      return replica.await(replica.state.propose(command)).getFirst();
    }

    private static List<Rr> at(Name owner, List<Rr> records) {
      return records.stream()
          .filter(record -> record.owner().equals(owner) && record.type() != Type.SOA)
          .toList();
    }

    Set<Rr> records() {
      Zone zone = replica.latest().zones().get(EARTH);
      Set<Rr> records = new TreeSet<>(Set.of(zone.soa()));
      zone.names().forEach(name -> records.addAll(zone.at(name)));
      return records;
    }
  }

  @Test
  void randomTransactionsGetTheSameVerdictAndResultBothWays() {
    Set<String> verdicts = new TreeSet<>();
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      Origin small = new Origin(List.of());
      Origin large = new Origin(List.of());
      for (int turn = 0; turn < 100; turn++) {
        Transaction transaction = transaction(random, small.records(), turn);
        List<Name> owners = new ArrayList<>(OWNERS.stream().map(Name::of).toList());
        Collections.shuffle(owners, random);
        Applied whole = small.apply(transaction);
        Applied cut = large.applyInParts(transaction, owners, () -> {});
        assertThat(cut.count()).as("%s: %s, %s", transaction, whole, cut).isEqualTo(whole.count());
        assertThat(large.records()).isEqualTo(small.records());
        boolean signed = small.records().stream().anyMatch(LargeVerdictTest::signsSoa);
        verdicts.add(whole.refusal() == null ? "taken " + signed : whole.refusal().getMessage());
      }
    }
    assertThat(String.join("\n", verdicts))
        .contains("taken true", "taken false", "names below", "of earth. SOA", "of a.earth. A");
  }

  @Test
  void anUpdateThatFirstSignsAZoneMustSignEverySetBothWays() {
    List<String> signing =
        List.of(
            SOA.formatted(2),
            "earth. 60 DNSKEY 257 3 13 AQNR",
            signature("earth.", "SOA", 0),
            signature("earth.", "NS", 0),
            signature("earth.", "DNSKEY", 0));
    List<Name> owners = List.of(EARTH, Name.of("a.earth."));
    for (boolean whole : new boolean[] {true, false}) {
      Origin origin = new Origin(List.of("a.earth. 60 A 10.0.0.1"));
      List<Rr> adds = new ArrayList<>(signing.stream().map(RecordText::parse).toList());
      Supplier<Applied> send =
          () -> {
            var change = new Transaction(EARTH, List.of(), adds);
            return whole ? origin.apply(change) : origin.applyInParts(change, owners, () -> {});
          };

      assertThat(send.get().refusal()).hasMessageContaining("a.earth. A has no signature");
      adds.add(RecordText.parse(signature("a.earth.", "A", 0)));
      assertThat(send.get().refusal()).isNull();
    }
  }

  private static boolean signsSoa(Rr record) {
    return record.toString().contains("RRSIG SOA");
  }

  private static Transaction transaction(Random random, Set<Rr> held, int turn) {
    int kept = random.nextInt(1, 8);
    boolean resigns = random.nextBoolean();
    List<Rr> deletes =
        held.stream()
            .filter(record -> record.type() != Type.NS)
            .filter(record -> random.nextInt(kept) == 0 || (resigns && signsSoa(record)))
            .toList();
    List<String> adds = new ArrayList<>();
    for (int left = random.nextInt(5); left > 0; left--) {
      String owner = OWNERS.get(random.nextInt(OWNERS.size()));
      adds.add(
          switch (random.nextInt(5)) {
            case 0 -> owner + " 60 DNAME new.";
            case 1, 2 -> signature(owner, "A", random.nextInt(2));
            default -> "%s %d A 10.0.0.%d".formatted(owner, random.nextInt(2), random.nextInt(2));
          });
    }
    if (resigns) {
      adds.add(signature("earth.", "SOA", random.nextInt(4)));
    }
    if (random.nextInt(5) > 0) {
      adds.add(SOA.formatted(10 * turn));
    }
    return new Transaction(EARTH, deletes, parse(adds));
  }

  @Test
  void aLargeChangeOfASignedZoneNeedsNewSignatures() {
    List<String> hosts = hosts("h%d.earth. 60 A 10.0.0.1");
    List<String> signatures = hosts(signature("h%d.earth.", "A", 1));
    List<String> held = join(hosts, signatures, List.of(signature("earth.", "SOA", 1)));
    List<String> renumbered = join(hosts("h%d.earth. 60 A 10.0.0.2"), List.of(SOA.formatted(2)));
    List<String> allButOne =
        join(
            renumbered,
            List.of(signature("earth.", "SOA", 2), signatures.getFirst()),
            hosts(signature("h%d.earth.", "A", 2)).subList(1, hosts.size()));
    Origin origin = new Origin(held);
    assertThat(origin.apply(edit(hosts, renumbered)).refusal())
        .hasMessageContaining("signature of earth. SOA");
    assertThat(origin.apply(edit(held, allButOne)).refusal())
        .hasMessageContaining("signature of h0.earth. A");
    List<String> all =
        join(
            renumbered,
            List.of(signature("earth.", "SOA", 2)),
            hosts(signature("h%d.earth.", "A", 2)));
    assertThat(origin.apply(edit(held, all)).refusal()).isNull();
  }

  @Test
  void aSignedZoneTakesNoUnsignedSetButDelegationsAndGlue() {
    List<String> old = List.of(signature("earth.", "SOA", 1));
    List<String> bare =
        List.of(SOA.formatted(2), signature("earth.", "SOA", 2), "x.a.earth. 60 A 10.0.0.1");
    List<String> glue = join(bare, List.of("a.earth. 60 NS x.a.earth."));
    List<Name> owners = List.of(Name.of("x.a.earth."), EARTH, Name.of("a.earth."));
    Origin whole = new Origin(old);
    Origin cut = new Origin(old);
    assertThat(whole.apply(edit(old, bare)).refusal()).hasMessageContaining("x.a.earth. A");
    assertThat(cut.applyInParts(edit(old, bare), owners, () -> {}).refusal())
        .hasMessageContaining("x.a.earth. A");
    assertThat(whole.apply(edit(old, glue)).refusal()).isNull();
    assertThat(cut.applyInParts(edit(old, glue), owners, () -> {}).refusal()).isNull();
  }

  @Test
  void aDnameMayReplaceALargeSubtree() {
    List<String> hosts = hosts("host%d.d.earth. 60 A 10.0.0.1");
    Origin origin = new Origin(hosts);
    assertThat(origin.apply(edit(hosts.subList(1, hosts.size()), List.of(DNAME))).refusal())
        .hasMessageContaining("names below");
    assertThat(origin.apply(edit(hosts, List.of(DNAME))).refusal()).isNull();
    assertThat(origin.apply(edit(List.of(DNAME), hosts)).refusal()).isNull();
  }

  @Test
  void aDnameAtTheApexNeedsAnEmptyZone() {
    List<String> host = List.of("x.a.earth. 60 A 10.0.0.1");
    List<String> dname = List.of("earth. 60 DNAME new.");
    Origin origin = new Origin(host);
    assertThat(origin.apply(edit(List.of(), dname)).refusal()).hasMessageContaining("names below");
    assertThat(origin.apply(edit(host, dname)).refusal()).isNull();
  }

  @Test
  void theApexsOwnNsec3MayLieBelowItsDname() {
    String hashed = "%s.earth. 60 NSEC3 1 0 0 - 2t7b4g4vsa5smi47k61mv5bv1a22bojr NS";
    List<String> old = List.of("earth. 60 DNAME a.", hashed.formatted("0".repeat(32)));
    List<String> next = List.of("earth. 60 DNAME b.", hashed.formatted("1".repeat(32)));
    Origin origin = new Origin(join(old, List.of("earth. 0 NSEC3PARAM 1 0 0 -")));
    assertThat(origin.apply(edit(old, next)).refusal()).isNull();
    List<Name> owners = parse(join(next, old)).stream().map(Rr::owner).distinct().toList();
    assertThat(origin.applyInParts(edit(next, old), owners, () -> {}).refusal()).isNull();
    assertThat(origin.apply(edit(List.of(), List.of("a.earth. 1 TXT x"))).refusal())
        .hasMessageContaining("names below");
  }

  @Test
  void anOrdinaryNameMayNotTakeThatNsec3sPlace() {
    Origin origin = new Origin(List.of("earth. 60 DNAME a.", "earth. 0 NSEC3PARAM 1 0 0 -"));
    assertThat(origin.apply(edit(List.of(), List.of("a.earth. 1 TXT x"))).refusal())
        .hasMessageContaining("names below");
  }

  @Test
  void norMayOneThatWasThereBeforeTheDname() {
    Origin origin = new Origin(List.of("a.earth. 1 TXT x", "earth. 0 NSEC3PARAM 1 0 0 -"));
    assertThat(origin.apply(edit(List.of(), List.of("earth. 60 DNAME a."))).refusal())
        .hasMessageContaining("names below");
  }

  @Test
  void doubtsOutliveARestart(@TempDir Path folder) {
    String old = signature("earth.", "SOA", 1);
    List<String> held = List.of(old, "a.earth. 60 A 10.0.0.1", signature("a.earth.", "A", 1));
    List<String> adds =
        List.of(SOA.formatted(2), signature("earth.", "SOA", 2), "a.earth. 60 A 10.0.0.2");
    Transaction change = edit(List.of(old), adds);
    List<Name> owners = List.of(Name.of("a.earth."), EARTH);
    Origin restarted = new Origin(held);
    assertThat(
            restarted
                .applyInParts(change, owners, () -> restarted.replica.restart(folder))
                .refusal())
        .hasMessageContaining("signature of a.earth. A");
  }

  private static String signature(String owner, String type, int version) {
    return owner
        + " 60 RRSIG "
        + type
        + " 13 1 60 20400101000000 20200101000000 1 earth. sig"
        + version;
  }

  private static List<String> hosts(String pattern) {
    return IntStream.range(0, 20_000).mapToObj(pattern::formatted).toList();
  }

  private static List<String> join(List<?>... lists) {
    return Stream.of(lists).flatMap(List::stream).map(String::valueOf).toList();
  }

  private static Transaction edit(List<String> deletes, List<String> adds) {
    return new Transaction(EARTH, parse(deletes), parse(adds));
  }

  private static List<Rr> parse(List<String> texts) {
    return texts.stream().map(RecordText::parse).toList();
  }
}
