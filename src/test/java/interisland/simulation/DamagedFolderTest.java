package interisland.simulation;

import static interisland.ticket.Island.host;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.store.RocksDisk;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.folder.PinnedCheckpoint;
import interisland.cluster.member.Founding;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.node.gateway.Restoration;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Zone;
import interisland.zone.file.ZoneFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A whole gateway on RocksDB and real files, in virtual time, one of whose files goes bad. */
class DamagedFolderTest {
  private static final Name THARSIS = Name.of("tharsis.");
  private static final long PATIENCE_MS = 20_000;

  enum Harm {
    /** In the first record of a write-ahead file, this makes its length pass the file's end. */
    EARLY_BIT,
    MIDDLE_BIT,
    CUT_SHORT;

    void strike(Path file) throws IOException {
      byte[] bytes = Files.readAllBytes(file);
      if (this != CUT_SHORT) {
        bytes[this == EARLY_BIT ? 5 : bytes.length / 2] ^= (byte) 0x80;
      }
      Files.write(file, this == CUT_SHORT ? Arrays.copyOf(bytes, bytes.length / 2) : bytes);
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Rr> saved = new ArrayList<>();
  private final List<String> tickets = new ArrayList<>();
  private final List<RealFiles> opened = new ArrayList<>();
  @TempDir private Path folder;
  private World world;
  private Machine node;
  private RealFiles files;

  @AfterEach
  void closeAll() {
    opened.forEach(RealFiles::close);
    opened.clear();
  }

  @ParameterizedTest
  @CsvSource({
    "1, true, EARLY_BIT",
    "1, true, CUT_SHORT",
    "1, true, MIDDLE_BIT",
    "1, false, MIDDLE_BIT",
    "3, true, EARLY_BIT",
    "3, false, MIDDLE_BIT"
  })
  void damageToEachFileInTurnCostsNothing(int count, boolean running, Harm harm)
      throws IOException {
    for (int index = 0; ; index++) {
      found(count);
      List<Path> all = filesUnder("");
      if (index == all.size()) {
        assertThat(all.toString()).contains(".log", ".sst", ".blob", "MANIFEST", "journal-0");
        return;
      }
      Path file = all.get(index);
      try {
        if (!running) {
          stop();
        }
        harm.strike(file);
        if (running) {
          assertBackupIsRefusedOrRestores();
          stop();
        }
        start();
        assertThat(servesAfterReadingAll()).as("serves").isTrue();
        assertHoldsAll();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(file + " was damaged", e);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoints", "log"})
  void aPreviewOfASalvageChangesNoFileOfADamagedFolder(String part) throws IOException {
    found(1);
    stop();
    Path data = files.root();
    Harm.CUT_SHORT.strike(
        filesUnder(part).stream()
            .filter(file -> file.getFileName().toString().matches("zone.*|CURRENT"))
            .toList()
            .getLast());
    List<Path> before = Folders.list(data.resolve("log"));

    try (RealFiles stopped = new RealFiles(data)) {
      var _ = Restoration.salvage("tharsis", stopped, CheapCurves.INSTANCE);
    }
    assertThat(Folders.list(data.resolve("log"))).isEqualTo(before);
  }

  @Test
  void secondCopiesThatFoundNoRoomAreMadeOnceThereIsSome() {
    found(1);
    stop();
    Folders.delete(files.root().resolve("twins"));
    start();
    files.freeBytes = 1 << 20;
    world.run(3000);
    DataFolder data = new DataFolder(files);
    assertThat(data.twins().cover(data.newestCheckpoint())).isFalse();

    files.freeBytes = 1L << 40;
    world.run(6000);
    assertThat(data.twins().cover(data.newestCheckpoint())).isTrue();
  }

  @Test
  void vouchMendsACheckpointFromItsSecondCopy() throws IOException {
    found(1);
    stop();
    Path data = files.root();
    Path newest = Folders.list(data.resolve("checkpoints")).getLast();
    Harm.MIDDLE_BIT.strike(
        Folders.list(newest).stream()
            .filter(file -> file.getFileName().toString().startsWith("zone"))
            .findFirst()
            .orElseThrow());
    try (RocksDisk stopped = new RocksDisk(data)) {
      Founding.trust(stopped, node.member);
    }
    start();
    assertThat(servesAfterReadingAll()).isTrue();
    assertHoldsAll();
  }

  @Test
  void aLoneGatewayIsSalvagedWithoutItsDamagedHistory() throws IOException {
    found(1);
    checkpoint().close();
    change();
    stop();
    // As if the second copy were damaged too.
    Folders.delete(files.root().resolve("twins"));
    for (Path file : filesUnder("checkpoints")) {
      if (file.toString().endsWith(".blob") && damage(file, saved.getFirst())) {
        break;
      }
    }
    start();
    assertThat(servesAfterReadingAll()).isFalse();
    Restoration.Salvaged salvaged = salvage();
    assertThat(salvaged.lostHistory()).containsExactly(THARSIS);
    assertThat(salvaged.logDamaged()).isFalse();
    assertHoldsAll();
  }

  @Test
  void aLoneGatewayIsSalvagedPastDamageToALogEntryThatItsCheckpointCovers() throws IOException {
    found(1);
    Rr early = saved.getLast();
    // The rest of the damaged block is lost too, so what follows must lie in later ones.
    for (int i = 0; i < 6; i++) {
      change();
    }
    checkpoint().close();
    change();
    stop();
    boolean struck = false;
    for (Path file : filesOfBothLogs()) {
      struck |= damage(file, early);
    }
    assertThat(struck).isTrue();
    start();
    assertThat(servesAfterReadingAll()).isFalse();
    assertThat(salvage().logDamaged()).isTrue();
    assertHoldsAll();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "log-twin"})
  void aLoneGatewayLosesNoUpdateToDamageInOneCopyOfItsLogAfterAnother(String first)
      throws IOException {
    found(1);
    for (String copy : List.of(first, "log", "log-twin", "log")) {
      change();
      Rr unsaved = saved.getLast();
      change();
      stop();
      strike(copy, unsaved);
      start();
      assertHoldsAll();
    }
    assertThat(node.alarms().active()).map(Alarms.Alarm::kind).doesNotContain("untrusted-folder");
  }

  @Test
  void aSalvageTakesTheSoundCopyOfTheLog() throws IOException {
    found(1);
    stop();
    strike("log", saved.getLast());
    assertThat(salvage().logDamaged()).isFalse();
    assertHoldsAll();
  }

  @Test
  void aSalvageTakesEachEntryFromTheCopyThatHasIt() throws IOException {
    found(1);
    Rr early = saved.getLast();
    for (int i = 0; i < 12; i++) {
      change();
    }
    stop();
    strike("log", early);
    strike("log-twin", saved.getLast());
    start();
    assertThat(servesAfterReadingAll()).isFalse();
    assertThat(salvage().logDamaged()).isTrue();
    assertHoldsAll();
  }

  private void strike(String copy, Rr record) throws IOException {
    boolean struck = false;
    for (Path file : filesUnder(copy)) {
      struck |= damage(file, record);
    }
    assertThat(struck).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneGatewayIsSalvagedWithoutAnOldTableOfItsLog(boolean deleted) throws IOException {
    found(1);
    stop();
    Folders.delete(files.root().resolve("log-twin"));
    Path table =
        filesUnder("log").stream()
            .filter(file -> Disk.isTable(file.toString()))
            .findFirst()
            .orElseThrow();
    if (deleted) {
      Files.delete(table);
    } else {
      Harm.CUT_SHORT.strike(table);
    }
    assertThat(salvage().logDamaged()).isTrue();
    assertHoldsAll();
  }

  @ParameterizedTest
  @CsvSource({"CURRENT, true", "MANIFEST, true", "MANIFEST, false"})
  void aLoneGatewayIsSalvagedWholeWithoutTheListOfItsLogsFiles(String name, boolean deleted)
      throws IOException {
    found(1);
    // This leaves changes that no checkpoint has both in a table and in a write-ahead file.
    stop();
    start();
    change();
    stop();
    for (Path file : filesOfBothLogs()) {
      if (file.getFileName().toString().startsWith(name)) {
        Harm.MIDDLE_BIT.strike(file);
        if (deleted) {
          Files.delete(file);
        }
      }
    }
    start();
    assertThat(servesAfterReadingAll()).isFalse();

    assertThat(salvage().logDamaged()).isTrue();
    assertHoldsAll();
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "manifest"})
  void aSalvageReadsRoundADamagedCheckpointAndLeavesItAsItWas(String ending) throws IOException {
    found(1);
    stop();
    List<Path> before = filesUnder("checkpoints");
    Path file = before.stream().filter(each -> each.toString().endsWith(ending)).toList().getLast();
    Harm.MIDDLE_BIT.strike(file);
    byte[] damaged = Files.readAllBytes(file);

    try (RealFiles stopped = new RealFiles(folder.resolve("data"))) {
      var salvaged = Restoration.salvage("tharsis", stopped, CheapCurves.INSTANCE);
      assertThat(salvaged.serials()).containsEntry(THARSIS, 1 + tickets.size());
      assertThat(salvaged.lostHistory()).isEmpty();
    }
    assertThat(filesUnder("checkpoints")).isEqualTo(before);
    assertThat(file).hasBinaryContent(damaged);
  }

  /** Leaves tables, files of large values, two checkpoints, and changes that only the log has. */
  private void found(int count) {
    closeAll();
    saved.clear();
    tickets.clear();
    world =
        new World(
            new Blueprint()
                .island(island("earth.", 1))
                .island(island("tharsis.", count))
                .link("earth", "tharsis", Hours.ALWAYS, 640_000, 1000, Noise.NONE),
            1);
    world.space.cutOff("earth", true);
    Site site = world.site("tharsis");
    node = site.machines().getFirst();
    for (Machine machine : site.machines()) {
      Path data = folder.resolve(machine.equals(node) ? "data" : machine.toString());
      Folders.delete(data);
      opened.add(new RealFiles(data));
      machine.realFiles = opened.getLast();
      site.genesis(world.federation()).found(opened.getLast(), CheapCurves.INSTANCE, List.of());
    }
    opened.getFirst().close();
    start();
    site.machines().forEach(Machine::start);
    change();
    checkpoint().close();
    // A start turns the write-ahead files into tables.
    stop();
    start();
    change();
    checkpoint().close();
    change();
  }

  private static Blueprint.Island island(String apex, int nodes) {
    String text =
        "%s 300 IN SOA ns.test. root.test. 1 60 60 60 60\n%1$s 300 IN NS ns.test.\n"
            .formatted(apex);
    var own = List.of(new OwnZone(ZoneFiles.parse(text, apex), World.DAY));
    return new Blueprint.Island(
        apex.replace(".", ""), nodes, List.of(Name.of(apex)), own, List.of(), true);
  }

  private void stop() {
    node.kill();
    files.close();
  }

  private void start() {
    files = new RealFiles(folder.resolve("data"));
    opened.add(files);
    node.realFiles = files;
    node.start();
  }

  /** Saves an update whose history is a large value, and gives a ticket. */
  private void change() {
    assertThat(world.runUntil(node::serves, PATIENCE_MS)).isTrue();
    List<Rr> adds = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      byte[] text = new byte[200];
      random.nextBytes(text);
      text[0] = (byte) (text.length - 1);
      adds.add(new Rr(Name.of(saved.size() + i + ".tharsis."), Type.TXT, 60, text));
    }
    var update = List.of(new Transaction(THARSIS, List.of(), adds));
    assertThat(world.await(node.gateway().updater().apply(update)).count()).isOne();
    saved.addAll(adds);
    Name missed = Name.of(tickets.size() + ".earth.");
    tickets.add(world.await(node.gateway().desk().issue(host(1), missed, Type.A, false)).id());
  }

  /** Null if it is refused. */
  private @Nullable PinnedCheckpoint checkpoint() {
    return world.await(node.gateway().cluster().pinCheckpoint().exceptionally(_ -> null));
  }

  private void assertBackupIsRefusedOrRestores() {
    try (PinnedCheckpoint pin = checkpoint()) {
      if (pin == null || !passesItsCheck(pin)) {
        return;
      }
      Folders.delete(folder.resolve("restored"));
      try (RealFiles other = new RealFiles(folder.resolve("restored"))) {
        assertThat(restoration().found(other, pin.folder(), CheapCurves.INSTANCE).zones())
            .map(Restoration.Renewed::before)
            .containsExactly(1 + tickets.size());
      }
    }
  }

  private static boolean passesItsCheck(PinnedCheckpoint pin) {
    try {
      return Founding.verify(pin.folder()) > 0;
    } catch (Refusal _) {
      return false;
    }
  }

  private Restoration restoration() {
    return new Restoration("tharsis", world.now(), List.of(node.member), 1, Map.of());
  }

  private Restoration.Salvaged salvage() {
    stop();
    try (RealFiles stopped = new RealFiles(folder.resolve("data"))) {
      var salvaged = Restoration.salvage("tharsis", stopped, CheapCurves.INSTANCE);
      restoration().found(stopped, salvaged.checkpoint(), CheapCurves.INSTANCE);
      return salvaged;
    } finally {
      start();
    }
  }

  private boolean servesAfterReadingAll() {
    world.runUntil(node::serves, PATIENCE_MS);
    node.gateway().cluster().scrub();
    world.run(3000);
    return world.runUntil(node::serves, PATIENCE_MS);
  }

  private void assertHoldsAll() {
    assertThat(world.runUntil(node::serves, PATIENCE_MS)).isTrue();
    Zone zone = world.await(node.gateway().fence().read()).zones().get(THARSIS);
    saved.forEach(record -> assertThat(zone.at(record.owner())).containsExactly(record));
    tickets.forEach(
        id -> assertThat(world.await(node.gateway().counter().ticket(id)).slips()).hasSize(1));
  }

  private List<Path> filesOfBothLogs() throws IOException {
    return Stream.concat(filesUnder("log").stream(), filesUnder("log-twin").stream()).toList();
  }

  /** Leaves out RocksDB's notes, which it never reads, and whose sizes vary. */
  private List<Path> filesUnder(String part) throws IOException {
    try (Stream<Path> all = Files.walk(files.root().resolve(part))) {
      return all.filter(file -> Files.isRegularFile(file) && file.toFile().length() > 5)
          .filter(file -> !file.getFileName().toString().matches("LOG.*|OPTIONS.*"))
          .sorted()
          .toList();
    }
  }

  /** Changes a bit of a record's text, if the file has it. */
  private static boolean damage(Path file, Rr record) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int at = new String(bytes, ISO_8859_1).indexOf(new String(record.data(), 50, 16, ISO_8859_1));
    if (at >= 0) {
      bytes[at] ^= 1;
      Files.write(file, bytes);
    }
    return at >= 0;
  }
}
