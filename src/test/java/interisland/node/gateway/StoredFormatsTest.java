package interisland.node.gateway;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.cluster.log.Member;
import interisland.dns.Name;
import interisland.federation.trust.Curves;
import interisland.node.convert.RichSample;
import interisland.node.recovery.BackupFile;
import interisland.tools.lab.Release;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the backups that earlier builds stored, those of 0.4 and before through the last 0.6.
 * {@link StoredFolderIT} opens their data folders.
 */
class StoredFormatsTest {
  private static final Name THARSIS = Name.of("tharsis.");
  private static final Name EARTH = Name.of("earth.");
  private static final List<Member> VOTERS = List.of(new Member("tharsis-1", "127.0.0.1:1"));

  private Path folder = Path.of("");

  @BeforeEach
  void useFolder(@TempDir Path empty) {
    folder = empty;
  }

  @ParameterizedTest
  @CsvSource({
    "formats.zip, 95a112ab867e4fdad4e707db26c8295c74eb922627f17dffc12f8e0d605fa35c",
    "formats-0.1.0.zip, 9438dddb04cdbec10f54f63a3eca23caf865e583f6bca53a35029c7f54c476d2",
    "formats-0.2.0.zip, b0ef984032286dd28f57f492cf06cb1c49b589b89ca8516a0b03f20f87ff02ee",
    "formats-0.3.0.zip, 887e19e22b8a1df0d4043c5e7e714ac40b63102ddbd0fe78ad1a9919488a4eb8",
    "formats-0.4.0.zip, 2fcf40e03ea8d3f1b38ba3bf7e03ecf31c4d2823f4a49b96dd5a46ceb50b31af",
    "formats-0.5.0.zip, b18efd237eb0a3a971b9e54273e788b79bdd503a55a9fcabc9c4722634c28e2f",
    "formats-0.6.0.zip, 658e8c9109e6e6a536a929787971cb0f48ed0850449f397f44d39d22e84c3fe0",
    "formats-0.7.0.zip, 20da6ea8a8c248e8feda0c49bae65844eba9b5569420e5b4af79f129440e4eb7",
  })
  void aReleasedSampleNeverChanges(String name, String sha256) {
    assertThat(Samples.FOLDER.resolve(name)).hasDigest("SHA-256", sha256);
  }

  @ParameterizedTest
  @MethodSource("interisland.node.gateway.Samples#all")
  void theBackupGivesZonesHistoryAndTickets(Path sample) throws IOException {
    Release.LAST.require();
    Samples.unpack(sample, folder);
    checkBackup(folder.resolve("backup"), folder, List.of("checkpoint"), 0);
  }

  @ParameterizedTest
  @MethodSource("interisland.node.gateway.Samples#all")
  void theBackupRestoresAlikeOnEveryNodeWithSerialsThatWrap(Path sample) throws IOException {
    Release.LAST.require();
    Samples.unpack(sample, folder);
    Path checkpoint = folder.resolve("unpacked");
    BackupFile.Label label = BackupFile.open(folder.resolve("backup"), checkpoint);
    long epoch = label.takenAt() + 1000;
    Set<Head> heads = new HashSet<>();
    for (String node : List.of("one", "two")) {
      try (RocksDisk disk = new RocksDisk(folder.resolve(node))) {
        Path once =
            new Restoration("tharsis", epoch, VOTERS, 1, Map.of(THARSIS, -5))
                .found(disk, checkpoint, Curves.REAL)
                .checkpoint();
        assertThatThrownBy(
                () ->
                    new Restoration("tharsis", epoch, VOTERS, 1, Map.of())
                        .found(disk, once, Curves.REAL))
            .hasMessageContaining("must be later");
        Restoration.Outcome twice =
            new Restoration("tharsis", epoch + 1, VOTERS, 10, Map.of())
                .found(disk, once, Curves.REAL);
        assertThat(twice.zones()).containsExactly(new Restoration.Renewed(THARSIS, -5, 5));
        open(
            disk,
            twice.checkpoint(),
            island -> {
              assertThat(zone(island, THARSIS).at(Name.of("checkpoint.tharsis."))).hasSize(1);
              assertThat(zone(island, EARTH).info().withheld()).isTrue();
              assertThat(island.tickets().open()).isOne();
              heads.add(zone(island, THARSIS).head());
            });
      }
    }
    assertThat(heads).singleElement().extracting(Head::epoch).isEqualTo(epoch + 1);
  }

  /** Its rows of moves, hubs, hiding, primaries and resolvers are in no smaller sample. */
  @ParameterizedTest
  @FieldSource("interisland.node.convert.RichSample#ISLANDS")
  void everyBackupOfTheRichLabIsRestoredWithSoundZones(String name) throws IOException {
    Release.LAST.require();
    Path backup = RichSample.unpack("backups/" + name, folder.resolve("backup"));
    Path opened = folder.resolve("opened");
    BackupFile.Label label = BackupFile.open(backup, opened);
    try (RocksDisk disk = new RocksDisk(folder.resolve("disk"))) {
      Restoration.Outcome restored =
          new Restoration(name, label.takenAt() + 1000, VOTERS, 0, Map.of())
              .found(disk, opened, Curves.REAL);

      assertThat(restored.zones()).map(Restoration.Renewed::apex).contains(Name.of(name + "."));
      open(
          name,
          disk,
          restored.checkpoint(),
          island ->
              assertThat(island.state().zones().snapshot().all())
                  .noneMatch(zone -> zone.info().unsound()));
    }
  }

  @Test
  void aBackupThatIsCutOrAlteredIsRefusedOrUnharmed() throws IOException {
    Samples.unpack(Samples.FIRST, folder);
    byte[] whole = Files.readAllBytes(folder.resolve("backup"));
    BackupFile.Label label = BackupFile.unpack(folder.resolve("backup"), folder.resolve("sound"));
    Path bad = folder.resolve("bad");
    int refused = 0;
    for (int at = 0; at < whole.length; at += 17) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 0x10;
      for (byte[] bytes : List.of(flipped, Arrays.copyOf(whole, at))) {
        try {
          assertThat(BackupFile.unpack(Files.write(bad, bytes), folder.resolve("out")))
              .isEqualTo(label);
          for (String file : label.files().keySet()) {
            assertThat(folder.resolve("out/" + file))
                .hasSameBinaryContentAs(folder.resolve("sound/" + file));
          }
        } catch (Refusal refusal) {
          assertThat(refusal).hasMessageContaining(bad.toString());
          refused++;
        }
      }
    }
    assertThat(refused).isGreaterThan(whole.length / 17);
  }

  @ParameterizedTest
  @MethodSource("interisland.node.gateway.Samples#all")
  void aSoundArchiveOfADamagedCheckpointFailsItsCheck(Path sample) throws IOException {
    Samples.unpack(sample, folder);
    Path bad = folder.resolve("bad");
    for (String file : BackupFile.check(folder.resolve("backup")).files().keySet()) {
      try (ZipInputStream in = new ZipInputStream(Files.newInputStream(folder.resolve("backup")));
          ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(bad))) {
        for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
          byte[] bytes = in.readAllBytes();
          if (entry.getName().equals("checkpoint/" + file)) {
            bytes = bytes.length == 0 ? new byte[1] : bytes;
            bytes[bytes.length / 2] ^= 1;
          }
          out.putNextEntry(new ZipEntry(entry.getName()));
          out.write(bytes);
        }
      }
      assertThatThrownBy(() -> BackupFile.check(bad)).as(file).hasMessageContaining("damaged");
    }
  }

  /**
   * Checks a backup of a sample's Tharsis, whose own zone has had these labels added.
   *
   * @param askedAgain how many names it may have requested again since its switch
   */
  static void checkBackup(Path backup, Path scratch, List<String> added, int askedAgain)
      throws IOException {
    BackupFile.open(backup, scratch.resolve("opened"));
    try (RocksDisk disk = new RocksDisk(scratch.resolve("disk"))) {
      open(disk, scratch.resolve("opened"), island -> check(island, added, askedAgain));
    }
  }

  private static void check(Island island, List<String> added, int askedAgain) {
    assertThat(island.ledger().history(THARSIS, 0, 1 << 20))
        .map(step -> step.delta().adds().getFirst().toString())
        .isEqualTo(added.stream().map(label -> label + ".tharsis. 60 IN A 10.9.9.9").toList());
    assertThat(island.ledger().headAt(THARSIS, 0).sequence()).isZero();
    for (Name apex : List.of(THARSIS, EARTH)) {
      assertThat(Ledger.Copy.of(zone(island, apex)).digest())
          .isEqualTo(zone(island, apex).head().digest());
    }
    assertThat(zone(island, EARTH).at(Name.of("pushed.earth."))).hasSize(1);
    assertThat(zone(island, Name.of("library.earth.")).verdict(Name.of("films.library.earth.")))
        .asString()
        .contains("10.0.1.12");
    assertThat(island.tickets().open()).isEqualTo(added.size());
    assertThat(island.tickets().issued()).isEqualTo(added.size() + 1);
    assertThat(island.partials().requestsSent() - (added.size() + 1))
        .isBetween(0L, (long) askedAgain);
    assertThat(island.feeds().status().subscribers())
        .singleElement()
        .matches(earth -> earth.backlogBytes() > 0);
    assertThat(island.transport().status().join().destinations())
        .singleElement()
        .matches(earth -> earth.unacknowledgedPieces() >= added.size());
  }

  private static Zone zone(Island island, Name apex) {
    return requireNonNull(island.state().zones().snapshot().get(apex));
  }

  private static void open(RocksDisk disk, Path checkpoint, Consumer<Island> check) {
    open("tharsis", disk, checkpoint, check);
  }

  private static void open(String name, RocksDisk disk, Path checkpoint, Consumer<Island> check) {
    try (Store store = disk.openCopy(checkpoint.resolve("store"), disk.root().resolve("working"))) {
      Island island = Offline.island(name, store, Curves.REAL, 0);
      island.state().restore(checkpoint, 0, VOTERS);
      check.accept(island);
    }
  }
}
