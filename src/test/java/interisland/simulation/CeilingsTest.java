package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.KnownLimit;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.cluster.state.Command;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.Server;
import interisland.external.xfr.Source;
import interisland.external.xfr.UpstreamCommand;
import interisland.federation.trust.CheapCurves;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.node.gateway.Restoration;
import interisland.origin.serial.CeilingCommand;
import interisland.origin.serial.CeilingCommand.Jump;
import interisland.origin.serial.Ceilings.Reset;
import interisland.origin.serial.OwnSerials;
import interisland.origin.update.Applied;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.partial.wire.PartialCommand;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import interisland.zone.lookup.Overrides;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;
import tools.jackson.dataformat.cbor.CBORMapper;

/** No serial passes a ceiling that a copy of the state knows, so no restore goes back. */
class CeilingsTest {
  private static final Name EARTH = Name.of("earth.");
  private static final Name SHOP = Name.of("shop.earth.");
  private static final Source PRIMARY =
      new Source(SHOP, new Server("192.0.2.1", 53, null), World.DAY, false, null);
  private static final String SIGNATURE = "shop.earth. 60 IN RRSIG SOA 13 2 60 9 1 1 shop.earth. ";
  private static final String ALARM = "serial-ceiling";
  private static final long YEAR = 365 * World.DAY;

  private final World world =
      new World(
              new Blueprint()
                  .island(
                      new Blueprint.Island(
                          "earth",
                          3,
                          List.of(EARTH),
                          List.of(new OwnZone(zone(EARTH, 1), World.DAY)),
                          List.of(),
                          true)),
              1)
          .start();
  private final Site earth = world.site("earth");

  @Test
  void aJumpPastTheCeilingIsRefusedAndARestorePassesAllBelowIt() {
    Path backup = backUp();
    assertThat(jump(EARTH, 500_000_000))
        .hasMessageContainingAll("above its ceiling", "--supersede --serial earth.=500000000");
    assertThat(jump(EARTH, 100_000_001)).isNull();

    restore(backup);
    assertThat(serial(EARTH)).isBetween(100_000_002, 100_001_000);
  }

  @Test
  void aRestorePassesEveryEarlierOneFromAnyBackupThatHolds() {
    Path first = backUp();
    // The island's elapsed time stands still while it is off.
    earth.machines().forEach(Machine::kill);
    world.skip(World.DAY);
    earth.machines().forEach(Machine::start);
    world.run(20_000);
    Path second = backUp();

    int shown = serial(EARTH);
    for (Path backup : List.of(first, second, first)) {
      restore(backup);
      assertThat(Serials.isNewer(serial(EARTH), shown)).isTrue();
      assertThat(update(10_000).refusal()).hasMessageContaining("above its ceiling");
      shown = serial(EARTH);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 3600000", "true, 3600000", "false, 120000", "true, 120000"})
  void soDoesOneWhoseClockIsSlowUntilTheResume(boolean slowAtStart, long slowMs) {
    Name outside = Name.of("outside.earth.");
    Name added = Name.of("added.earth.");
    order(
        new OutsideCommand.Open(
            new WayOut(outside, PRIMARY.primary(), World.DAY, 60, 100, List.of())));
    order(new PartialCommand.SetOverride(EARTH, List.of(RecordText.parse("earth. 60 A 10.0.0.1"))));
    Path backup = backUp();
    world.skip(World.DAY);
    restore(backup);
    add(added, 1);
    Map<Name, Integer> shown =
        Stream.of(EARTH, outside, added, Overrides.APEX).collect(toMap(apex -> apex, this::serial));

    earth.machines().forEach(machine -> machine.clockErrorMs = slowAtStart ? -slowMs : 0);
    earth.restoreClosed(backup, earth.machines(), 0, Map.of(), slowMs);
    world.run(10_000);
    earth.machines().forEach(machine -> machine.clockErrorMs = 0);
    world.run(2000);
    earth.resume();
    add(added, 1);

    shown.forEach(
        (apex, serial) -> assertThat(serial(apex) - serial).as("%s", apex).isBetween(1, 1000));
    world.run(20_000);
    assertThat(update(20).refusal()).isNull();
    int last = serial(EARTH);
    restore(backup);
    assertThat(serial(EARTH)).isGreaterThan(last);
  }

  @Test
  void afterSuchARestoreTheSignerPassesTheTrueCeilingAndAChosenSerialStays() {
    byte[] signed = CopyCodec.encode(zone(SHOP, 5, SIGNATURE + "AQNR")).next();
    order(new OwnZoneCommand.Add(SHOP, 1, 0, signed, true, World.DAY, false));
    Path backup = backUp();
    world.skip(World.DAY);

    earth.restoreClosed(backup, earth.machines(), 0, Map.of(EARTH, 77), World.HOUR);
    earth.resume();

    assertThat(serial(EARTH)).isEqualTo(77);
    assertThat(sign(100_850_000, "AQNR", "AQNS")).hasMessageContaining("with serial 100864");
  }

  @Test
  void aResumeIsRefusedIfTheClockHasMovedOnByHalfTheCircle() {
    Path backup = backUp();
    world.skip(8 * YEAR);
    earth.restoreClosed(backup, earth.machines(), 0, Map.of(), 7 * YEAR);

    assertThatThrownBy(earth::resume).hasMessageContaining("If the clock is wrong, set it");
  }

  @Test
  void overridesPassThoseThatOutranTheClockBeforeFormat6() {
    forgetFounding();
    Path without = backUp();
    for (int host = 0; host < 200; host++) {
      Rr record = RecordText.parse("earth. 60 A 10.0.0." + host);
      order(new PartialCommand.SetOverride(EARTH, List.of(record)));
    }
    // An earlier format kept no ceiling for them, so they get one above their present serial.
    for (Machine machine : earth.machines()) {
      Store store = machine.gateway().island().state().store();
      store.delete(Keyspace.SERIALS.key(1).raw(Overrides.APEX.wire()).toBytes());
    }
    restore(backUp());
    int shown = serial(Overrides.APEX);

    restore(without);
    order(new PartialCommand.SetOverride(EARTH, List.of(RecordText.parse("earth. 60 A 10.1.0.1"))));

    assertThat(Serials.isNewer(serial(Overrides.APEX), shown)).isTrue();
  }

  /** An island from before format 6 does not know when it was founded. */
  private void forgetFounding() {
    byte[] key = Keyspace.SERIALS.key(0).toBytes();
    order(new CeilingCommand.BackingUp());
    world.run(1000);
    for (Machine machine : earth.machines()) {
      Store store = machine.gateway().island().state().store();
      Map<?, ?> row = CBORMapper.shared().readValue(requireNonNull(store.get(key)), TreeMap.class);
      assertThat(row.remove("foundedAt")).isNotNull();
      store.put(key, Cbor.encode(row));
    }
  }

  @Test
  void overridesPassThoseThatALaterLifeBeganAtTheClocksTime() {
    forgetFounding();
    var override =
        new PartialCommand.SetOverride(EARTH, List.of(RecordText.parse("earth. 60 A 10.0.0.1")));
    Path without = backUp();
    order(override);
    Path with = backUp();
    world.skip(World.DAY);
    restore(without);
    order(override);
    int shown = serial(Overrides.APEX);

    restore(with);

    assertThat(serial(Overrides.APEX) - shown).isBetween(1, 1000);
  }

  @Test
  void aRestoredIslandAsksForRoomAtOnceAndGetsItByASupersedingBackup() {
    restore(backUp());
    assertThat(alarms()).containsExactly(ALARM);
    assertThat(update(20).refusal()).isNull();

    long round = order(new CeilingCommand.Supersede(List.of()));
    world.run(2000);
    assertThat(update(10_000).refusal()).as("until the backup is saved").isNotNull();
    order(new CeilingCommand.Superseded(round));
    assertThat(update(10_000).refusal()).isNull();
    world.run(2000);
    assertThat(alarms()).isEmpty();
  }

  @Test
  void aSupersedingBackupPassesTheJumpThatItMadeRoomFor() {
    var _ = backUp();
    Path backup = supersede(new Jump(EARTH, 2_027_010_500));
    assertThat(jump(EARTH, 2_027_010_500)).isNull();
    restore(backup);
    assertThat(Serials.isNewer(serial(EARTH), 2_027_010_500)).isTrue();
  }

  @Test
  void backupsOnEitherSideOfAFailedSupersedePassEachOther() {
    Path before = backUp();
    long round = order(new CeilingCommand.Supersede(List.of(new Jump(EARTH, 900_000_000))));
    order(new CeilingCommand.Abandon(round));
    assertThatThrownBy(() -> order(new CeilingCommand.Saving(round))).hasMessageContaining("void");
    restore(backUp());
    int shown = serial(EARTH);
    restore(before);
    assertThat(serial(EARTH)).isGreaterThan(shown);
  }

  @Test
  void ceilingsThatASavedBackupMayHaveAreNeverTakenBack() {
    long first = order(new CeilingCommand.Supersede(List.of(new Jump(EARTH, 900_000_000))));
    order(new CeilingCommand.Alive(first));
    order(new CeilingCommand.Saving(first));
    order(new CeilingCommand.Abandon(first));
    assertThat(gateway().island().ceilings().awaitedReset()).isEqualTo(new Reset(first, 0));

    long second = order(new CeilingCommand.Supersede(List.of()));
    order(new CeilingCommand.Alive(second));
    order(new CeilingCommand.Abandon(second));
    assertThat(gateway().island().ceilings().awaitedReset()).isEqualTo(new Reset(second, 0));
  }

  @Test
  void noCeilingRisesWhileAMemberIsDown() {
    var _ = backUp();
    earth.machines().getLast().kill();
    world.run(5000);
    long round = order(new CeilingCommand.Supersede(List.of(new Jump(EARTH, 900_000_000))));
    world.run(2000);
    assertThatThrownBy(() -> order(new CeilingCommand.Superseded(round)))
        .hasMessageContaining(earth.machines().getLast().member.name() + " did not answer");
    assertThat(jump(EARTH, 900_000_000)).isNotNull();
  }

  @Test
  void anIslandWithNoBackupMakesRoomUnasked() {
    for (int serial : new int[] {2_027_010_500, -200_000_000, 1_000_000_000}) {
      assertThat(jump(EARTH, serial)).isNull();
      assertThat(serial(EARTH)).isEqualTo(serial);
    }
    world.skip(10 * YEAR);
    world.run(60_000);
    assertThat(alarms()).isEmpty();
    restore(backUp());
    assertThat(serial(EARTH)).isBetween(1_100_000_000, 1_100_010_000);
  }

  @Test
  void butNotPastWhatTheFolderOfAMemberThatIsDownKnows() {
    Machine down = earth.machines().getLast();
    down.kill();
    world.run(5000);
    assertThat(jump(EARTH, 900_000_000)).hasMessageContaining("every gateway runs");
    assertThat(jump(EARTH, 99_000_000)).isNull();
    world.run(30_000);
    assertThat(alarms()).contains(ALARM);

    Path folder = Restoration.salvage("earth", down.disk, CheapCurves.INSTANCE).checkpoint();
    restore(Operator.copy(folder));
    assertThat(Serials.isNewer(serial(EARTH), 99_000_000)).isTrue();
  }

  @Test
  void tenUpdatesASecondAreTakenForTwentyYearsWithNoAlarmAboutRoom() {
    var _ = backUp();
    int serial = 1;
    for (int season = 0; season < 80; season++) {
      world.skip(YEAR / 4);
      world.run(3000);
      serial += (int) (YEAR / 4 / 100);
      assertThat(jump(EARTH, serial)).isNull();
      world.run(2000);
      assertThat(causes()).noneMatch(cause -> cause.contains("more serials"));
    }
  }

  @Test
  void anAlarmComesWhileHalfTheRoomIsLeft() {
    var _ = backUp();
    assertThat(jump(EARTH, 49_000_000)).isNull();
    world.run(3000);
    assertThat(alarms()).isEmpty();
    assertThat(jump(EARTH, 51_000_000)).isNull();
    world.run(3000);
    assertThat(causes()).singleElement().asString().contains("earth. has room for 49,00");
  }

  @Test
  void anotherComesYearsBeforeABackupExpires() {
    Path backup = backUp();
    world.skip(4 * YEAR);
    world.run(3000);
    assertThat(alarms()).isEmpty();
    world.skip(YEAR / 2);
    world.run(3000);
    assertThat(alarms()).containsExactly(ALARM);

    world.skip(10 * YEAR);
    world.run(3000);
    assertThat(update(1).refusal()).as("an idle zone is never refused").isNull();
    Path fresh = supersede();
    assertThatThrownBy(() -> restore(backup)).hasMessageContaining("half the range of serials");
    restore(fresh);
    assertThat(serial(EARTH)).isBetween(100_000_002, 100_001_000);
  }

  @Test
  void aFastClockRaisesNoCeiling() {
    var _ = backUp();
    earth.machines().forEach(machine -> machine.clockErrorMs = 400 * World.DAY);
    world.run(60_000);
    assertThat(jump(EARTH, 101_000_000)).hasMessageContaining("above its ceiling");
  }

  @Test
  void aCeilingOutlivesItsZone() {
    add(SHOP, 5);
    order(new OwnZoneCommand.Remove(SHOP));
    Path backup = backUp();
    assertThatThrownBy(() -> add(SHOP, 500_000_000)).hasMessageContaining("above its ceiling");
    add(SHOP, 100_000_000);

    restore(backup);
    add(SHOP, 5);
    assertThat(serial(SHOP)).isGreaterThan(100_000_000);
    assertThat(isReused(SHOP)).isFalse();
  }

  @Test
  void aZoneThatTheBackupLacksIsAddedFromItsFilePastAllThatItCanHaveReached() {
    Path backup = backUp();
    world.skip(YEAR);
    world.run(3000);
    add(SHOP, 5);
    assertThat(jump(SHOP, 410_000_000)).isNull();

    restore(backup);
    add(SHOP, 5);
    assertThat(serial(SHOP)).isGreaterThan(410_000_000);
    assertThat(isReused(SHOP)).as("its file may be an older one").isTrue();
    assertThat(isReused(EARTH)).isFalse();
  }

  @Test
  void twoRestoresOfOneBackupGiveDifferentSerialsHoweverCloseTheyAre() {
    Path backup = backUp();
    IntSupplier restore =
        () -> earth.restoreClosed(backup, earth.machines(), 0, Map.of()).zones().getFirst().after();

    assertThat(IntStream.generate(restore).limit(3).toArray()).isSorted().doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneThatIsTakenOverAgainBeforeResumeShowsNoOlderSerial(boolean signed) {
    follow(signed ? zone(SHOP, 5, SIGNATURE + "AQNR") : zone(SHOP, 5));
    Path backup = backUp();
    order(new UpstreamCommand.Unfollow(SHOP, false));
    assertThat(signed ? sign(9000, "AQNR", "AQNS") : jump(SHOP, 9000)).isNull();

    earth.restoreClosed(backup, earth.machines(), 0, Map.of());
    world.run(5000);
    order(new UpstreamCommand.Unfollow(SHOP, false));
    earth.resume();
    world.run(1000);
    if (signed) {
      assertThat(shown(SHOP).info().withheld()).isTrue();
      String cause =
          causes().stream().filter(each -> each.contains("signed")).findAny().orElseThrow();
      int asked = Integer.parseInt(cause.replaceAll(".*with serial (\\d+).*", "$1"));
      assertThat(sign(asked - 1, "AQNR", "AQNT")).hasMessageContaining("with serial " + asked);
      assertThat(sign(asked, "AQNR", "AQNT")).isNull();
    }
    assertThat(shown(SHOP).info().withheld()).isFalse();
    assertThat(serial(SHOP)).isGreaterThan(100_000_005);
    assertThat(isReused(SHOP)).as("it was followed across the restore").isTrue();
  }

  @Test
  void aZoneThatIsFollowedAgainBeforeResumeWaitsForItsPrimary() {
    add(SHOP, 5);
    Path backup = backUp();
    order(new UpstreamCommand.Follow(PRIMARY));
    advance(5, 6);
    advance(6, 2_027_010_500);

    earth.restoreClosed(backup, earth.machines(), 0, Map.of());
    world.run(5000);
    order(new UpstreamCommand.Follow(PRIMARY));
    earth.resume();
    world.run(1000);
    assertThat(shown(SHOP).info().withheld()).as("it is at serial %d", serial(SHOP)).isTrue();

    advance(serial(SHOP), 2_027_010_500);
    assertThat(isReused(SHOP)).as("it was followed across the restore").isTrue();
  }

  @Test
  void aZoneThatItsPrimaryTookAboveItsCeilingIsNumberedOnlyOnTheOperatorsWord() {
    follow(zone(SHOP, 5));
    advance(5, 2_027_010_500);
    earth.restoreClosed(backUp(), earth.machines(), 0, Map.of());
    world.run(5000);
    var _ = supersede();

    assertThatThrownBy(() -> order(new UpstreamCommand.Unfollow(SHOP, false)))
        .hasMessageContaining("no primary has confirmed");

    order(new UpstreamCommand.Rewind(List.of(new ZonePattern(SHOP))));
    order(new UpstreamCommand.Unfollow(SHOP, false));
    assertThat(serial(SHOP)).isEqualTo(2_027_010_500);
  }

  @Test
  void norIsItDroppedAndAddedFromAFile() {
    follow(zone(SHOP, 5));
    advance(5, 2_027_010_500);
    restore(backUp());
    order(new UpstreamCommand.Unfollow(SHOP, true));
    var _ = supersede();

    assertThatThrownBy(() -> add(SHOP, 2_027_010_500)).hasMessageContaining("--keep-serial");
  }

  @Test
  void aNumberedZoneFollowsAPrimaryOnlyUnderItsCeiling() {
    add(SHOP, 5);
    var _ = backUp();
    order(new UpstreamCommand.Follow(PRIMARY));

    assertThatThrownBy(() -> advance(5, 2_027_010_500)).hasMessageContaining("above its ceiling");

    var _ = supersede(new Jump(SHOP, 2_027_010_500));
    advance(5, 2_027_010_500);
    advance(2_027_010_500, -1_000_000_000);
    assertThat(serial(SHOP)).as("later jumps are followed").isEqualTo(-1_000_000_000);
  }

  @Test
  void soDoesOneThatWasRemovedFirst() {
    add(SHOP, 5);
    var _ = backUp();
    order(new OwnZoneCommand.Remove(SHOP));

    assertThatThrownBy(() -> follow(zone(SHOP, 2_027_010_500)))
        .hasMessageContaining("above its ceiling");
  }

  @Test
  void overridesThatAreBegunAgainStayUnderTheCeilingOfALaterBackup() {
    Rr record = RecordText.parse("time.earth. 60 A 10.0.0.1");
    var override = new PartialCommand.SetOverride(record.owner(), List.of(record));
    Path first = backUp();
    order(override);
    Path second = backUp();
    world.skip(World.DAY);
    restore(first);
    order(override);
    int shown = serial(Overrides.APEX);

    restore(second);

    assertThat(Serials.isNewer(serial(Overrides.APEX), shown)).isTrue();
  }

  @Test
  void aResetUnderAFastClockHandsOnNoDateInTheFuture() {
    earth.machines().forEach(machine -> machine.clockErrorMs = 400 * World.DAY);
    world.run(60_000);
    var _ = supersede();
    earth.machines().forEach(machine -> machine.clockErrorMs = 0);
    world.run(60_000);
    assertThat(update(1).refusal()).isNull();

    var island = gateway().island();
    assertThat(new OwnSerials(island.state(), island.ledger()).handOver(EARTH).at())
        .isLessThanOrEqualTo(world.now());
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "rewind", "remove"})
  void aRestoredIslandDeniesNoNameUntilItsCatalogIsSettled(String how) {
    Name apex = Name.of("catalog.test.");
    Source catalog = new Source(apex, PRIMARY.primary(), World.DAY, true, null);
    order(new UpstreamCommand.Follow(catalog));
    Rr wildcard = RecordText.parse("*.apps.earth. 60 A 10.0.0.1");
    var _ = apply(List.of(new Transaction(EARTH, List.of(), List.of(wildcard))));
    restore(backUp());
    assertThat(status("earth.")).isEqualTo(Answer.Status.OK);
    assertThat(status("member.earth.")).isEqualTo(Answer.Status.MISS);
    assertThat(status("member.apps.earth.")).isEqualTo(Answer.Status.MISS);

    Command<?> settling =
        switch (how) {
          case "read" ->
              new UpstreamCommand.Catalogued(
                  catalog, requireNonNull(zone(apex, 1).soa()), world.now(), "", null, 0);
          case "rewind" -> new UpstreamCommand.Rewind(List.of(new ZonePattern(apex)));
          default -> new UpstreamCommand.Unfollow(apex, false);
        };
    order(settling);

    assertThat(status("member.earth.")).isEqualTo(Answer.Status.NXDOMAIN);
  }

  @Test
  void norUntilItsNewMemberIsCopied() {
    Name apex = Name.of("catalog.test.");
    Source catalog = new Source(apex, PRIMARY.primary(), World.DAY, true, null);
    Source member =
        new Source(
            SHOP,
            PRIMARY.primary(),
            World.DAY,
            false,
            new Source.Membership(apex, Name.of("shop.zones.catalog.test.")));
    order(new UpstreamCommand.Follow(catalog));
    restore(backUp());

    order(new UpstreamCommand.Enrol(catalog, List.of(), List.of(member), 0));
    order(
        new UpstreamCommand.Catalogued(
            catalog, requireNonNull(zone(apex, 1).soa()), world.now(), "", null, 1));
    assertThat(status("www.shop.earth.")).isEqualTo(Answer.Status.MISS);

    order(
        new UpstreamCommand.Install(
            member, List.of(CopyCodec.encode(zone(SHOP, 1)).next()), world.now()));
    assertThat(status("typo.earth.")).isEqualTo(Answer.Status.NXDOMAIN);
  }

  private Answer.Status status(String name) {
    world.run(100);
    return Lookup.answer(gateway().fence().latest().zones(), Name.of(name), Type.SOA, world.now())
        .status();
  }

  @Test
  @KnownLimit("void-backup-with-no-folder")
  void aVoidBackupShowsNoOlderSerialThoughTheFoldersAreLost() {
    Path backup = backUp();
    var _ = supersede(new Jump(EARTH, 2_027_010_500));
    assertThat(jump(EARTH, 2_027_010_500)).isNull();

    restore(backup);

    assertThat(serial(EARTH)).as("void-backup-with-no-folder").isGreaterThan(2_027_010_500);
  }

  @Test
  @KnownLimit("forgotten-primary-that-jumped")
  void aForgottenPrimaryThatLaterJumpedLeavesNoOlderSerial() {
    add(SHOP, 5);
    Path backup = backUp();
    order(new UpstreamCommand.Follow(PRIMARY));
    advance(5, 6);
    advance(6, 2_027_010_500);

    restore(backup);

    assertThat(serial(SHOP)).as("forgotten-primary-that-jumped").isGreaterThan(2_027_010_500);
  }

  @Test
  @KnownLimit("KW30")
  void twoJumpsLeaveASerialThatIsNewerThanTheFirst() {
    var _ = jump(EARTH, 2_027_010_500);
    var _ = jump(EARTH, -2_000_000_000);

    assertThat(Serials.isNewer(serial(EARTH), 1)).as("KW30").isTrue();
  }

  @Test
  @KnownLimit("KW16")
  void aPrimaryThatWentBackTooShowsNoOlderSerialThoughTheFoldersAreLost() {
    follow(zone(SHOP, 5));
    Path backup = backUp();
    advance(5, 9);
    restore(backup);
    advance(5, 6);

    assertThat(shown(SHOP).info().withheld()).as("KW16").isTrue();
  }

  private void advance(int from, int to) {
    var step = new ByteWriter();
    new Delta(zone(SHOP, to).soa(), List.of(), List.of()).write(step);
    order(new UpstreamCommand.Advance(PRIMARY, from, step.toBytes(), world.now()));
  }

  @Test
  void aZoneIsNotTakenOverAboveItsCeiling() {
    follow(zone(SHOP, 5));
    var _ = backUp();
    advance(5, 2_027_010_500);
    assertThat(serial(SHOP)).as("a primary has no ceiling").isEqualTo(2_027_010_500);
    assertThatThrownBy(() -> order(new UpstreamCommand.Unfollow(SHOP, false)))
        .hasMessageContaining("above its ceiling");

    var _ = supersede();
    order(new UpstreamCommand.Unfollow(SHOP, false));
    assertThat(jump(SHOP, 2_027_010_501)).isNull();
  }

  @Test
  void aResolversZoneKeepsUnderItsCeilingToo() {
    var open =
        new OutsideCommand.Open(new WayOut(SHOP, PRIMARY.primary(), World.DAY, 60, 100, List.of()));
    order(open);
    Path backup = backUp();
    restore(backup);
    assertThatThrownBy(() -> IntStream.range(0, 10_000).forEach(_ -> order(open)))
        .hasMessageContaining("above its ceiling");
    int shown = serial(SHOP);
    restore(backup);
    assertThat(serial(SHOP)).isGreaterThan(shown);
  }

  private void follow(Zone copy) {
    order(new UpstreamCommand.Follow(PRIMARY));
    order(
        new UpstreamCommand.Install(PRIMARY, List.of(CopyCodec.encode(copy).next()), world.now()));
  }

  private void add(Name apex, int serial) {
    byte[] part = CopyCodec.encode(zone(apex, serial)).next();
    order(new OwnZoneCommand.Add(apex, 1, 0, part, true, World.DAY, false));
  }

  private @Nullable Refusal sign(int serial, String old, String fresh) {
    return apply(
            List.of(
                new Transaction(
                    SHOP,
                    List.of(RecordText.parse(SIGNATURE + old)),
                    List.of(zone(SHOP, serial).soa(), RecordText.parse(SIGNATURE + fresh)))))
        .refusal();
  }

  private @Nullable Refusal jump(Name apex, int serial) {
    return apply(List.of(new Transaction(apex, List.of(), List.of(zone(apex, serial).soa()))))
        .refusal();
  }

  private Applied update(int count) {
    return apply(
        IntStream.range(0, count)
            .mapToObj(
                _ ->
                    RecordText.parse(
                        "h" + world.random.nextLong(1L << 60) + ".earth. 60 A 10.0.0.1"))
            .map(record -> new Transaction(EARTH, List.of(), List.of(record)))
            .toList());
  }

  private Applied apply(List<Transaction> transactions) {
    return world.await(gateway().updater().apply(transactions));
  }

  private Path backUp() {
    order(new CeilingCommand.BackingUp());
    try (var pinned = world.await(gateway().cluster().pinCheckpoint())) {
      return Operator.copy(pinned.folder());
    }
  }

  private Path supersede(Jump... jumps) {
    long round = order(new CeilingCommand.Supersede(List.of(jumps)));
    world.run(1000);
    Path backup = backUp();
    order(new CeilingCommand.Superseded(round));
    return backup;
  }

  private void restore(Path backup) {
    earth.restore(backup, earth.machines(), 0);
    world.run(5000);
  }

  private boolean isReused(Name apex) {
    var island = gateway().island();
    return new OwnSerials(island.state(), island.ledger()).isReused(apex, serial(apex));
  }

  private Zone shown(Name apex) {
    world.run(100);
    return requireNonNull(gateway().fence().latest().zones().get(apex));
  }

  private int serial(Name apex) {
    return Serials.of(shown(apex).soa());
  }

  private List<String> alarms() {
    return active().stream().map(Alarms.Alarm::kind).filter(ALARM::equals).toList();
  }

  private List<String> causes() {
    return active().stream().map(Alarms.Alarm::cause).toList();
  }

  private List<Alarms.Alarm> active() {
    return earth.machines().getFirst().alarms().active();
  }

  private <R> R order(Command<R> command) {
    return world.await(gateway().island().state().propose(command));
  }

  private Gateway gateway() {
    return earth.machines().getFirst().gateway();
  }

  private static Zone zone(Name apex, int serial, String... more) {
    return ZoneFiles.parse(
        "$ORIGIN %s\n$TTL 60\n@ SOA ns root %s 60 60 60 60\n@ NS ns.test.\n%s"
            .formatted(apex, Integer.toUnsignedString(serial), String.join("\n", more)),
        "zone");
  }
}
