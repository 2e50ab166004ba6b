package interisland.node.gateway;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.Cbor;
import interisland.base.codec.Sha256;
import interisland.base.store.Keyspace;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.base.time.Scheduler;
import interisland.cluster.log.Member;
import interisland.cluster.member.Founding;
import interisland.cluster.state.Command;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.Server;
import interisland.external.xfr.Source;
import interisland.external.xfr.UpstreamCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.trust.Curves;
import interisland.federation.trust.PartyKey;
import interisland.node.gateway.ReplacedSerials.Folder;
import interisland.origin.serial.Ceiling;
import interisland.origin.serial.CeilingCommand;
import interisland.origin.serial.Descent;
import interisland.origin.serial.LastShown;
import interisland.origin.serial.Leaps;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.Rewind;
import interisland.origin.suffixes.Resume;
import interisland.origin.update.Transaction;
import interisland.origin.update.Updater;
import interisland.origin.zones.LastUpdates;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.feed.ListedEpochs;
import interisland.replication.partial.ask.Arrival;
import interisland.replication.partial.ask.Asking;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.ask.PartialListener;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.ZoneLists;
import interisland.ticket.Requester;
import interisland.ticket.TicketReader;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Overrides;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** After a restore, each serial that a client can see has risen, or its zone is withheld. */
class RestorationTest {
  private static final Name EARTH = Name.of("earth.");
  private static final Name MARS = Name.of("mars.");
  private static final Name SHOP = Name.of("shop.earth.");
  private static final List<Member> VOTERS = List.of(new Member("only", "127.0.0.1:1"));
  private static final String ZONE = "earth. 60 SOA ns a 7 1 1 1 1\n NS ns\n";
  private static final String SIGNATURE = "earth. 60 IN RRSIG SOA 13 1 60 9 1 1 earth. ";
  private static final int LEAP = 100_000_000;
  private static final int DATE = 2_027_010_500;
  private static final Folder DATED = new Folder(Map.of(EARTH, DATE), Descent.UNKNOWN);
  private static final Source PRIMARY =
      new Source(EARTH, new Server("192.0.2.1", 53, null), 1000, false, null);

  private Path folder = Path.of("");
  private int folders;
  private long epoch = 1000;
  private LocalReplica replica =
      new LocalReplica("earth", new ZoneTables(), new Scheduler(), () -> 0);

  @BeforeEach
  void useFolder(@TempDir Path empty) {
    folder = empty;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theOverridesSerialPassesThoseThatWereLost(int backedUp) {
    Path backup =
        form(
            ZONE,
            0,
            IntStream.range(0, backedUp).<Command<?>>mapToObj(RestorationTest::override).toList());
    int[] shown = new int[1];
    open(
        backup,
        island -> {
          IntStream.range(1, 50).forEach(number -> give(override(number)));
          shown[0] = RestoredZones.serial(zone(Overrides.APEX));
        });
    open(
        restore(backup, 0, Map.of()),
        island -> {
          epoch += 1000;
          give(override(1));
          assertThat(RestoredZones.serial(zone(Overrides.APEX))).isGreaterThan(shown[0]);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneThatRelease05KeptInFilesNeedsABaseOnlyIfItHadAnUpdate(boolean updated) {
    byte[] noUpdates = Keyspace.OWN_ZONES.key(6).sized(EARTH.wire()).toBytes();
    open(
        form(ZONE, 0, List.of()),
        island -> {
          if (updated) {
            assertThat(update(island, List.of(), List.of("a.earth. 60 IN TXT a"))).isOne();
          }
          Store store = replica.state.store();
          replica.entry(() -> store.put(noUpdates, new byte[0]));
          replica.entry(() -> RestoredZones.renew(island, LEAP, Map.of(), ReplacedSerials.NONE));
          assertThat(new LastUpdates(store).of(zone(EARTH)).lastUpdate() != null)
              .isEqualTo(updated);
        });
  }

  @Test
  void overridesWaitForResume() {
    openPaused(
        restore(form(ZONE, 0, List.of(override(1), override(2))), 0, Map.of()),
        island -> {
          Name kept = Name.of("h1.earth.");
          Name removed = Name.of("h2.earth.");
          assertThat(island.partials().lookUp(kept, Type.A).status())
              .isEqualTo(Answer.Status.AWAITS_RESUME);

          epoch += 1000;
          give(new PartialCommand.SetOverride(removed, List.of()));
          assertThat(island.partials().lookUp(kept, Type.A).records()).isEmpty();

          give(Resume.ALL);
          assertThat(island.partials().lookUp(kept, Type.A).records()).hasSize(1);
          assertThat(island.partials().lookUp(removed, Type.A).status())
              .isEqualTo(Answer.Status.NXDOMAIN);
        });
  }

  @Test
  void aResolversZoneIsListedInTheNewEpoch() {
    Server server = new Server("192.0.2.53", 53, null);
    var open = new OutsideCommand.Open(new WayOut(SHOP, server, 3_600_000, 60, 100, List.of()));
    open(
        restore(form(ZONE, 0, List.of(open)), LEAP, Map.of()),
        _ ->
            assertThat(ListedEpochs.of(replica.state.store(), "earth"))
                .hasSize(2)
                .containsOnly(zone(SHOP).head().epoch()));
  }

  @Test
  void anAddedZoneLeapsAtEveryRestoreUntilNoSerialIsSafe() {
    Path backup = form(ZONE, Serials.MAX_LEAP, List.of());
    Path once = restore(backup, LEAP, Map.of());
    open(
        once,
        island -> {
          assertThat(serials(island).numbering(SHOP).firstSerial(1))
              .isEqualTo(1 + Serials.MAX_LEAP + LEAP);
        });
    open(
        restore(once, LEAP, Map.of()),
        island ->
            assertThatThrownBy(() -> serials(island).numbering(SHOP))
                .hasMessageContaining("--keep-serial"));
  }

  @Test
  void aCeilingGoesWithItsZoneAndARestoredTakerBeginsAboveIt() {
    Path founded = form(ZONE, 0, List.of());
    Ceiling deed = new Ceiling(900_000_000, 5_000_000, epoch);
    open(
        founded,
        island -> {
          assertThat(serials(island).handOver(EARTH)).isEqualTo(new Ceiling(7, LEAP, epoch));
          serials(island).takeOver(SHOP, deed);
          assertThat(serials(island).numbering(SHOP).firstSerial(1)).isEqualTo(900_000_001);
          assertThat(serials(island).handOver(SHOP)).isEqualTo(deed);
          assertThatThrownBy(() -> serials(island).begin(SHOP, 905_000_001))
              .hasMessageContaining("above its ceiling");
        });
    // The restore comes a second later, and hears the deed again.
    open(
        restore(founded, 0, Map.of()),
        island -> {
          serials(island).takeOver(SHOP, deed);
          assertThat(serials(island).numbering(SHOP).firstSerial(1)).isEqualTo(905_000_011);
        });
  }

  @Test
  void aToldSerialPassesThatOfTheReplicaWhichTheBackupHeld() {
    open(
        restore(form(ZONE, 0, List.of()), LEAP, Map.of()),
        island -> {
          byte[] lastShown = Keyspace.SHOWN.key(0).raw(SHOP.wire()).toBytes();
          island.state().store().put(lastShown, Cbor.encode(new LastShown("luna", 1, 0, 1, null)));
          assertThat(serials(island).lastSerial(SHOP)).hasValue(1);
          new Leaps(island.state(), island.ledger()).told(SHOP, 1, 0, 500_000_000, true);
          assertThat(serials(island).lastSerial(SHOP)).hasValue(500_000_000);
          assertThat(serials(island).numbering(SHOP).firstSerial(1)).isEqualTo(500_000_001 + LEAP);
        });
  }

  @Test
  void aNeighbourHalfTheCircleBehindTheBackupMovesNothing() {
    long founded = epoch;
    open(
        restore(form(ZONE.replace(" 7 ", " 2227010900 "), 0, List.of()), 0, Map.of()),
        island -> {
          int first = RestoredZones.serial(zone(EARTH));
          replica.entry(
              () -> new Leaps(island.state(), island.ledger()).told(EARTH, founded, 0, 1, true));
          assertThat(RestoredZones.serial(zone(EARTH))).isEqualTo(first);
        });
  }

  @Test
  void aSignedZoneIsHeldBackUntilItsSignerGivesANewerVersion() {
    open(
        restoredSigned(),
        island -> {
          assertThat(zone(EARTH).info().withheld()).isTrue();
          assertThat(alarms()).containsExactly("awaits-signer");
          assertThat(update(island, List.of(), List.of("h.earth. 60 IN A 10.0.0.1"))).isZero();
          assertThat(zone(EARTH).info().withheld()).isTrue();
          assertThat(
                  update(
                      island,
                      List.of(SIGNATURE + "AQNR"),
                      List.of(
                          "earth. 60 IN SOA ns.earth. a.earth. 20 1 1 1 1", SIGNATURE + "AQNS")))
              .isOne();
          assertThat(zone(EARTH).info().withheld()).isFalse();
          assertThat(RestoredZones.serial(zone(EARTH))).isEqualTo(20);
          assertThat(alarms()).isEmpty();
        });
  }

  @Test
  void aSignedZoneTakesNoUpdateThatLeavesItHeldBackUntilItIsRewound() {
    open(
        restoredSigned(),
        island -> {
          assertThat(update(island, List.of(), List.of(SIGNATURE + "AQNR"))).isZero();
          assertThat(update(island, List.of(SIGNATURE + "AQNR"), List.of())).isZero();
          assertThat(zone(EARTH).info().withheld()).isTrue();
          give(new Rewind(List.of(ZonePattern.of("earth."))));
          assertThat(update(island, List.of(SIGNATURE + "AQNR"), List.of())).isOne();
          assertThat(zone(EARTH).info().withheld()).isFalse();
          assertThat(alarms()).isEmpty();
        });
  }

  @Test
  void aRebuiltIslandSendsItsReadersBackToTheStart() {
    open(
        form(ZONE, LEAP, List.of()),
        island -> {
          Requester host = interisland.ticket.Island.host(1);
          var desk =
              interisland.ticket.Island.desk(island.tickets(), replica, replica.state.loop());
          String id = replica.await(desk.issue(host, EARTH, Type.NS, false)).id();
          replica.await(island.tickets().catchUp());
          TicketReader reader = new TicketReader(island.tickets(), replica);
          assertThatThrownBy(() -> replica.await(reader.inbox(host, 1, 0)))
              .hasMessageContaining("after=0");
          assertThat(replica.await(reader.inbox(host, 0, 0)).slips())
              .extracting(TicketReader.Slip::id)
              .containsExactly(id);
        });
  }

  @Test
  void anOriginIsNotSuspectedOfTheRestartThatOurRestoreCauses() {
    Path backup;
    try (RocksDisk disk = newDisk()) {
      Path formed = form(ZONE, 0, List.of());
      backup =
          Founding.refound(
              disk,
              formed,
              VOTERS,
              (store, into) -> {
                Island island = Offline.island("earth", store, Curves.REAL, epoch);
                island.state().restore(formed, 0, VOTERS);
                island.state().found(epoch, epoch);
                holdANameOfMars(island);
                island.state().finishEntry();
                island.state().checkpoint(into).run();
                return new byte[32];
              });
    }
    openPaused(
        restore(backup, 0, Map.of()),
        island -> {
          Asking asking =
              new Asking(
                  island.state(),
                  island.transport(),
                  ZoneLists.of(island.feeds()),
                  new Holdings(island.state().store()),
                  _ -> true,
                  new PartialListener() {
                    @Override
                    public void arrived(Name name, Arrival arrival) {}

                    @Override
                    public void zoneChanged(Name apex) {}
                  });
          asking.reload();
          assertThat(zone(MARS).info().withheld()).isTrue();
          assertThat(asking.isSuspect("mars", MARS)).isFalse();
        });
  }

  private void holdANameOfMars(Island island) {
    Zone whole = ZoneFiles.parse(ZONE.replace("earth", "mars"), "z");
    var zones = island.state().zones();
    Head head = new Head(1, 1, Sha256.of(MARS.wire()), new byte[0]);
    zones.installPartial(MARS, new ZoneInfo("mars", 1000, 0), head);
    zones.hold(MARS, MARS, whole.verdict(MARS));
    zones.advance(MARS, requireNonNull(whole.soa()), head);
    var _ = island.partials().want(Name.of("www.mars."), Type.A, false);
    var _ = island.partials().apply(new PartialCommand.Ask("mars", 1000, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aFolderThatLooksOlderCountsOnlyIfItVoidedTheBackup(int round) {
    Path backup =
        form(ZONE.replace(" 7 ", " 2127010900 "), 0, List.of(new CeilingCommand.BackingUp()));
    int least = round == 0 ? 2_127_010_900 : 1;
    open(
        restoreOver(backup, true, folder(1, Map.of(epoch, (long) round))),
        _ -> assertThat(RestoredZones.serial(zone(EARTH)) - least).isBetween(LEAP, LEAP + 1000));
  }

  private static Folder folder(int serial, Map<Long, Long> rounds) {
    return new Folder(Map.of(EARTH, serial), new Descent(new TreeMap<>(rounds)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRollCallsOfAnotherLifeVoidNoBackup(boolean fromAnOlderBackup) {
    long founded = epoch;
    Path backup =
        form(ZONE.replace(" 7 ", " 2127010900 "), 0, List.of(new CeilingCommand.RollCall()));
    Folder other =
        folder(
            1, fromAnOlderBackup ? Map.of(founded, 0L, founded + 1, 9L) : Map.of(founded + 1, 9L));
    open(
        restoreOver(backup, true, other),
        _ ->
            assertThat(RestoredZones.serial(zone(EARTH)) - 2_127_010_900)
                .isBetween(LEAP, LEAP + 1000));
  }

  @Test
  void aFolderThatWasRestoredFromTheBackupCanStillVoidIt() {
    Path backup = form(ZONE.replace(" 7 ", " 2127010900 "), 0, List.of());
    List<Folder> folders = new ArrayList<>();
    open(
        restore(backup, 0, Map.of()),
        island -> {
          give(new CeilingCommand.RollCall());
          folders.add(new Folder(Map.of(EARTH, 1), Descent.of(island.state())));
        });
    open(
        restoreOver(backup, true, folders.getFirst()),
        _ -> assertThat(RestoredZones.serial(zone(EARTH))).isEqualTo(1 + LEAP));
  }

  @Test
  void aRepeatedPrimaryNeedsNoMoreAfterARestoreMachineByMachine() {
    openPaused(
        restoreAsAsked(form(ZONE, 0, List.of())),
        _ -> {
          give(new UpstreamCommand.Follow(PRIMARY));
          assertThat(RestoredZones.serial(zone(EARTH))).isEqualTo(DATE - 1);
        });
  }

  /** The first machine refuses. Another, whose folder is lost, gets the option that it printed. */
  private Path restoreAsAsked(Path backup) {
    assertThatThrownBy(() -> restoreOver(backup, false, DATED))
        .hasMessageEndingWith("--serial earth.=" + (DATE + LEAP));
    return restore(backup, 0, Map.of(EARTH, DATE + LEAP));
  }

  @Test
  void anOldFolderDoesNotHideALaterOne() {
    int later = (int) 2_500_000_000L;
    Path backup =
        form(ZONE.replace(" 7 ", " 2127010900 "), 0, List.of(new CeilingCommand.BackingUp()));
    open(
        restoreOver(backup, true, folder(later, Map.of(epoch, 1L)), folder(1, Map.of(epoch, 0L))),
        _ -> assertThat(RestoredZones.serial(zone(EARTH))).isEqualTo(later + LEAP));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatedPrimaryNeedsOnlyTheFoldersSerial(boolean removedAgain) {
    openPaused(
        restoreOver(form(ZONE, 0, List.of()), true, DATED),
        _ -> {
          give(new UpstreamCommand.Follow(PRIMARY));
          if (removedAgain) {
            give(new UpstreamCommand.Unfollow(EARTH, false));
          }
          give(Resume.ALL);
          assertThat(RestoredZones.serial(zone(EARTH)))
              .isEqualTo(removedAgain ? DATE + LEAP : DATE - 1);
          assertThat(zone(EARTH).info().withheld()).isEqualTo(!removedAgain);
        });
  }

  @Test
  void aLeapThatWasShownIsNotTakenBackForAPrimary() {
    open(
        restoreOver(form(ZONE, 0, List.of()), true, DATED),
        _ -> {
          give(new UpstreamCommand.Follow(PRIMARY));
          assertThat(RestoredZones.serial(zone(EARTH))).isEqualTo(DATE + LEAP);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowedZoneIsNotTakenOverBelowTheFoldersSerial(boolean byMachine) {
    Path backup = form(ZONE, 0, List.of(new UpstreamCommand.Follow(PRIMARY)));
    openPaused(
        byMachine ? restoreAsAsked(backup) : restoreOver(backup, true, DATED),
        _ ->
            assertThatThrownBy(() -> give(new UpstreamCommand.Unfollow(EARTH, false)))
                .hasMessageContaining("no primary has confirmed"));
  }

  @Test
  void theLeapOverADamagedFolderPassesTheCeilingAndTheSerialsThatCouldBeRead() {
    Path backup = form(ZONE, 0, List.of());
    int pastCeiling = serialOverDamage(backup, 1000, true);
    assertThat(pastCeiling).isGreaterThan(7 + LEAP);
    assertThat(serialOverDamage(backup, 5 * LEAP, true)).isEqualTo(7 + 5 * LEAP);
    assertThat(serialOverDamage(backup, 5 * LEAP, true, DATED)).isGreaterThan(DATE);
    assertThat(serialOverDamage(backup, 5 * LEAP, false)).isEqualTo(7 + 5 * LEAP);
    assertThatThrownBy(() -> serialOverDamage(backup, 1000, false))
        .as("the other machines would not know of the damage")
        .hasMessageContaining("Begin again on the first machine");
    assertThatThrownBy(() -> serialOverDamage(backup, 5 * LEAP, false, DATED))
        .hasMessageContaining("--serial earth.=" + (DATE + LEAP));
  }

  @Test
  void aSmallLeapOverADamagedFolderAlsoPassesTheCeilingsOfOverridesAndOfZonesToCome() {
    Path backup = form(ZONE, 0, List.of(override(0)));
    List<List<Integer>> serials = new ArrayList<>();
    for (int leap : List.of(0, 1000)) {
      try (RocksDisk disk = newDisk()) {
        Path restored =
            new Restoration("earth", epoch + 1000, VOTERS, leap, Map.of())
                .found(disk, backup, Curves.REAL, new ReplacedSerials(List.of(), true, leap > 0))
                .checkpoint();
        open(
            restored,
            _ -> {
              byte[] shop = CopyCodec.encode(ZoneFiles.parse("shop." + ZONE, "z")).next();
              give(new OwnZoneCommand.Add(SHOP, 1, 0, shop, true, 1000, false));
              serials.add(
                  List.of(
                      RestoredZones.serial(zone(Overrides.APEX)),
                      RestoredZones.serial(zone(SHOP))));
            });
      }
    }
    assertThat(serials.getLast())
        .zipSatisfy(
            serials.getFirst(),
            (leapt, byCeiling) -> assertThat(leapt).isGreaterThanOrEqualTo(byCeiling));
  }

  private int serialOverDamage(Path backup, int leap, boolean knownToAll, Folder... replaced) {
    try (RocksDisk disk = newDisk()) {
      return new Restoration("earth", epoch + 1000, VOTERS, leap, Map.of())
          .found(
              disk, backup, Curves.REAL, new ReplacedSerials(List.of(replaced), knownToAll, true))
          .zones()
          .getFirst()
          .after();
    }
  }

  @Test
  void whatAnEarlierVersionRecollectedIsRead() {
    record Earlier(List<ZonePattern> hidden, Map<Name, Long> left, Map<Name, Integer> followed) {}
    byte[] stored = Cbor.encode(new Earlier(List.of(ZonePattern.ALL), Map.of(), Map.of(EARTH, 5)));

    Recollection read = Cbor.decode(stored, Recollection.class);

    assertThat(read.hidden()).containsExactly(ZonePattern.ALL);
    assertThat(read.heir()).as("any epoch hears it").isNull();
  }

  @Test
  void allThatASalvageReadSurvivesItsEncoding() {
    var known =
        new Recollection(
            List.of(ZonePattern.of("*.crew.earth.")),
            new TreeMap<>(Map.of(Name.of("moved.earth."), 3L)),
            new TreeMap<>(Map.of(EARTH, -7)),
            new Roster(List.of("earth", "mars"), List.of(Name.of("mars.")), 0),
            new TreeMap<>(Map.of(MARS, new LastShown("mars", 1, 2, 3, null))),
            false,
            5L);
    var descent = new Descent(new TreeMap<>(Map.of(5L, 1L, 1_800_000_000_000L, 2L)));
    var read =
        new Restoration.Salvaged(
            folder, 1, 2, 3, DATED.serials(), List.of(2L), true, List.of(EARTH), descent, known);

    assertThat(Cbor.decode(Cbor.encode(read), Restoration.Salvaged.class)).isEqualTo(read);
  }

  @Test
  void whatTheLast05ReadFromAFolderHasNoRound() {
    record Earlier(
        Path checkpoint,
        long epoch,
        long position,
        long time,
        Map<Name, Integer> serials,
        List<Long> skipped,
        boolean logDamaged,
        List<Name> lostHistory) {}
    byte[] read =
        Cbor.encode(new Earlier(folder, 1, 1, 1, DATED.serials(), List.of(), false, List.of()));

    assertThat(Folder.of(Cbor.decode(read, Restoration.Salvaged.class))).isEqualTo(DATED);
  }

  private Path restoreOver(Path backup, boolean knownToAll, Folder... replaced) {
    epoch += 1000;
    try (RocksDisk disk = newDisk()) {
      return new Restoration("earth", epoch, VOTERS, 0, Map.of())
          .found(
              disk, backup, Curves.REAL, new ReplacedSerials(List.of(replaced), knownToAll, false))
          .checkpoint();
    }
  }

  private Path restoredSigned() {
    return restore(form(ZONE + SIGNATURE + "AQNR", 0, List.of()), LEAP, Map.of(EARTH, 7));
  }

  /** Returns how many transactions were saved. */
  private long update(Island island, List<String> deletes, List<String> adds) {
    var transaction =
        new Transaction(
            EARTH,
            deletes.stream().map(RecordText::parse).toList(),
            adds.stream().map(RecordText::parse).toList());
    return replica
        .await(new Updater(island.updates(), replica).apply(List.of(transaction)))
        .count();
  }

  private List<String> alarms() {
    return replica.state.alarms().active().stream().map(alarm -> alarm.kind()).toList();
  }

  private static PartialCommand override(int number) {
    String name = "h" + number + ".earth.";
    return new PartialCommand.SetOverride(
        Name.of(name), List.of(RecordText.parse(name + " 60 IN A 10.0.0.1")));
  }

  private void give(Command<?> command) {
    var _ = replica.await(replica.state.propose(command));
  }

  private Zone zone(Name apex) {
    return requireNonNull(replica.state.zones().snapshot().get(apex));
  }

  private OwnSerials serials(Island island) {
    return new OwnSerials(island.state(), island.ledger());
  }

  private RocksDisk newDisk() {
    return new RocksDisk(folder.resolve("disk" + folders++));
  }

  private Path form(String zone, int leap, List<Command<?>> orders) {
    PartyKey key = PartyKey.generate(Curves.REAL, new Random(1));
    Party earth =
        new Party(
            "earth", 1, Party.Kind.ISLAND, List.of(EARTH), List.of(key.publicKey().text()), false);
    try (RocksDisk disk = newDisk()) {
      return new Genesis(
              "earth",
              epoch,
              VOTERS,
              new Federation(List.of(earth), List.of(), Map.of()),
              List.of(key),
              List.of(new Genesis.OwnZone(ZoneFiles.parse(zone, "z"), 1000)),
              List.of(),
              new byte[32],
              1,
              orders,
              leap)
          .found(disk, Curves.REAL, List.of());
    }
  }

  private Path restore(Path backup, int leap, Map<Name, Integer> serials) {
    epoch += 1000;
    try (RocksDisk disk = newDisk()) {
      return new Restoration("earth", epoch, VOTERS, leap, serials)
          .found(disk, backup, Curves.REAL)
          .checkpoint();
    }
  }

  /** Runs an island of one node from a checkpoint, and resumes it. */
  private void open(Path checkpoint, Consumer<Island> check) {
    openPaused(
        checkpoint,
        island -> {
          give(Resume.ALL);
          island.feeds().flush();
          check.accept(island);
        });
  }

  private void openPaused(Path checkpoint, Consumer<Island> check) {
    try (RocksDisk disk = newDisk();
        Store store = disk.openCopy(checkpoint.resolve("store"), disk.root().resolve("working"))) {
      replica = new LocalReplica("earth", store, new ZoneTables(), new Scheduler(), () -> epoch);
      Island island = Island.assemble(replica.state, Curves.REAL);
      replica.state.restore(checkpoint, 0, VOTERS);
      check.accept(island);
    }
  }
}
