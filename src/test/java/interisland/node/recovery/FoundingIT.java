package interisland.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.base.store.Folders;
import interisland.base.store.RocksDisk;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.LogStore;
import interisland.node.config.NodeConfig;
import interisland.tools.lab.Shell;
import interisland.zone.file.Base;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code form} and {@code restore} are given once more, or at a wrong time. No node runs. */
class FoundingIT {
  @TempDir private Path site;
  private long epoch;

  @BeforeEach
  void formTheFirst() throws Exception {
    String hosts = "--host=127.0.0.1,127.0.0.2,127.0.0.3";
    Shell.interisland("init", "earth", "--dir", site, "--number=1", hosts).ok();
    epoch = Shell.interisland("form", config(1), "--json").json().path("epoch").asLong();
  }

  @Test
  void aMemberThatLostItsFolderIsNotFormedAgain() throws Exception {
    Shell.interisland("form", config(2), "--epoch", epoch).ok();
    for (int node = 1; node <= 2; node++) {
      Folders.delete(data(node));
      assertThat(Shell.interisland("form", config(node), "--epoch", epoch).err())
          .contains("has been given the epoch", "empty data folder");
      assertThat(data(node).resolve("checkpoints")).doesNotExist();
    }
    long old = epoch - Duration.ofDays(1).toMillis();
    assertThat(Shell.interisland("form", config(3), "--epoch", old).err()).contains("hours old");
  }

  @Test
  void aMemberThatIsGivenAnEpochAwaitsEveryOtherUntilItIsVouchedFor() throws Exception {
    // The clock will still show the time of this epoch when the command reads it.
    Shell.interisland("form", config(2), "--epoch", System.currentTimeMillis()).ok();
    long ahead = epoch + Duration.ofMinutes(30).toMillis();
    Shell.interisland("restore", backUp(epoch), config(3), "--epoch", ahead).ok();
    assertThat(List.of(1, 2, 3)).map(this::awaitsAll).containsExactly(false, true, true);

    Shell.interisland("vouch", config(2)).ok();
    assertThat(awaitsAll(2)).isFalse();
  }

  private boolean awaitsAll(int node) {
    try (RocksDisk disk = new RocksDisk(data(node));
        LogStore log = DataFolder.ofStopped(disk).open().log()) {
      return log.awaitsAll();
    }
  }

  @Test
  void aStrayFormingDoesNotWipeTheNoteOfTheEpoch() throws Exception {
    Folders.delete(data(1));
    Shell.interisland("form", config(1), "--rebuilt").ok();
    Folders.delete(data(1).resolve("settings.json"));
    assertThat(Shell.interisland("form", config(1), "--epoch", epoch).err())
        .contains("has been given the epoch");
  }

  @Test
  void theEpochTellsTheOtherMembersThatTheIslandWasOnlySaidToBeNew() throws Exception {
    assertThat(epoch % 2).isZero();
    Folders.delete(data(1));
    Files.delete(config(1).resolveSibling("earth-1.epoch"));

    var formed = Shell.interisland("form", config(1), "--new", "--json").json();

    assertThat(formed.path("epoch").asLong() % 2).isOne();
  }

  @Test
  void anIslandThatLostItsFolderIsNotFormedAsANewOne() throws Exception {
    Folders.delete(data(1));
    assertThat(Shell.interisland("form", config(1)).err()).contains("founded before", "--rebuilt");
    assertThat(data(1).resolve("checkpoints")).doesNotExist();
    assertThat(Shell.interisland("form", config(1), "--new").err()).contains("founded before");
  }

  @Test
  void norIsOneThatLostTheNoteOfItsEpochToo() throws Exception {
    Folders.delete(data(1));
    Files.delete(site.resolve("earth-1.epoch"));
    assertThat(Shell.interisland("form", config(1)).err())
        .contains("is not there", "--rebuilt", "--new");
    assertThat(data(1).resolve("checkpoints")).doesNotExist();
    assertThat(Shell.interisland("form", config(1), "--new", "--rebuilt").err()).contains("either");
    assertThat(Shell.interisland("form", config(1), "--new").ok()).contains("--new");
  }

  @Test
  void aMarkThatIsOldOrDamagedFoundsNothing() throws Exception {
    Path mark = site.resolve("earth-2.new");
    for (int days : new int[] {-8, 8}) {
      Files.writeString(mark, Instant.now().plus(Duration.ofDays(days)).toString());
      assertThat(Shell.interisland("form", config(2), "--epoch", epoch).err())
          .contains("good for a week");
    }
    Files.writeString(mark, "");
    assertThat(Shell.interisland("form", config(2), "--epoch", epoch).err())
        .contains("cannot be read");
    Files.writeString(mark, Instant.now().minus(Duration.ofDays(6)).toString());
    Shell.interisland("form", config(2), "--epoch", epoch).ok();
    assertThat(mark).doesNotExist();
  }

  @Test
  void aRestoreUsesTheMarkUpToo() throws Exception {
    Shell.interisland("restore", backUp(epoch), config(2)).ok();
    assertThat(site.resolve("earth-2.new")).doesNotExist();
  }

  @Test
  void firstFormingsThatNeverTookEffectAreNoEarlierLife() throws Exception {
    NodeConfig second = NodeConfig.read(config(2));
    try (RocksDisk disk = new RocksDisk(Folders.create(second.data()))) {
      FoundingNote.write(second, disk, epoch - 2);
      FoundingNote.write(second, disk, epoch - 1);
    }
    Shell.interisland("form", config(2)).ok();
    Folders.delete(data(2));
    assertThat(Shell.interisland("form", config(2)).err()).contains("founded before");
  }

  @Test
  void aBackupThatWasTakenUnderAFastClockIsRestoredWithTheOperatorsLeap() throws Exception {
    long ahead = epoch + Duration.ofDays(365).toMillis();
    Path backup = backUp(ahead);
    assertThat(Shell.interisland("restore", backup, config(2)).err()).contains("--leap");
    List<Object> restore = List.of("restore", backup, config(2), "--leap", 100_000_000, "--json");
    long first = Shell.interisland(restore).json().path("epoch").asLong();
    assertThat(first).isStrictlyBetween(epoch, ahead);
    assertThat(Shell.interisland(restore, "--replace").json().path("epoch").asLong())
        .isStrictlyBetween(first, ahead);
  }

  @Test
  void twoRestoresAfterOneEpochBeginTwoEpochs() throws Exception {
    long future = 1L << 42;
    List<Object> restore =
        List.of("restore", backUp(epoch), config(2), "--after-epoch", future, "--json");
    long first = Shell.interisland(restore, "--epoch", epoch + 5000).json().path("epoch").asLong();
    assertThat(first).isGreaterThan(future);
    assertThat(
            Shell.interisland(restore, "--epoch", epoch + 10_000, "--replace")
                .json()
                .path("epoch")
                .asLong())
        .isGreaterThan(first);
  }

  @Test
  void aFolderIsItsMembersBeforeItHasRun() throws Exception {
    Folders.copy(data(1), data(2));
    assertThat(Shell.interisland("vouch", config(2)).err()).contains("another member");
  }

  @Test
  void aSalvageSaysThatTheTicketJournalIsDamaged() throws Exception {
    Files.write(data(1).resolve("journaled"), new byte[0]);
    assertThat(Shell.interisland("salvage", config(1)).err()).contains("ticket journal is damaged");
  }

  @Test
  void aPreviewOfASalvageRanksFoldersByTheirEpochFirst() throws Exception {
    long next =
        Shell.interisland("salvage", config(1), "--accept-loss", "--json")
            .json()
            .path("epoch")
            .asLong();

    var preview = Shell.interisland("salvage", config(1));

    assertThat(preview.out()).contains("in epoch " + next);
    assertThat(preview.err()).contains("the highest epoch, then the highest term");
  }

  @Test
  void aSalvageOfADamagedLogNeedsALeapThoughNoCeilingIsKnownToHaveRisen() throws Exception {
    Folders.delete(data(1).resolve("log-twin"));
    Files.delete(data(1).resolve("log/CURRENT"));

    assertThat(Shell.interisland("salvage", config(1), "--accept-loss").err())
        .contains("log is damaged", "Give --leap");
    Shell.interisland("salvage", config(1), "--accept-loss", "--leap=1").ok();
  }

  @Test
  void aPreviewOfASalvageLeavesTheLogsFilesAlone() throws Exception {
    var before = Folders.list(data(1).resolve("log"));
    assertThat(before).isNotEmpty();
    assertThat(Shell.interisland("salvage", config(1)).err()).contains("Nothing was changed");
    assertThat(Folders.list(data(1).resolve("log"))).as("salvage-preview-writes").isEqualTo(before);
  }

  @Test
  void onlyAFormingThatDidNotFinishIsRepeated() throws Exception {
    Shell.interisland("form", config(2), "--epoch", epoch).ok();
    Folders.delete(data(2).resolve("settings.json"));
    Shell.interisland("form", config(2), "--epoch", epoch).ok();
    assertThat(Shell.interisland("form", config(1)).ok())
        .contains("already holds", "--epoch " + epoch, "Nothing was changed");
    for (String other : List.of("--rebuilt", "--epoch=" + (epoch + 1))) {
      assertThat(Shell.interisland("form", config(1), other).err())
          .contains("already holds", "--epoch " + epoch);
    }
  }

  @Test
  void aMemberThatLostItsFolderIsNotRestoredAgain() throws Exception {
    Path backup = backUp(epoch);
    long next =
        Shell.interisland("restore", backup, config(2), "--json").json().path("epoch").asLong();
    Shell.interisland("restore", backup, config(2), "--epoch", next, "--replace").ok();
    Folders.delete(data(2));
    assertThat(Shell.interisland("restore", backup, config(2), "--epoch", next).err())
        .contains("has been given the epoch");
  }

  @Test
  void aRestoreNotesItsEpochBeforeItTakesEffectAndCanBeRepeatedUntilThen() throws Exception {
    Path backup = backUp(epoch);
    long next = epoch + 1;
    assertThat(
            Shell.interisland("restore", backup, config(2), "--epoch", next, "--serial=no.zone.=1")
                .err())
        .contains("no zone of earth");
    assertThat(site.resolve("earth-2.epoch")).content().contains(Long.toString(next));

    Shell.interisland("restore", backup, config(2), "--epoch", next).ok();
    assertThat(data(2).resolve("founding")).doesNotExist();
  }

  @Test
  void aSignedZoneWithAnUnsignedSetFoundsNothing(@TempDir Path other) throws Exception {
    assertThat(formPartlySigned(other, "")).contains("luna. NS has no signature");
  }

  @Test
  @KnownBug("unsigned-export")
  void norDoesSuchAnExport(@TempDir Path other) throws Exception {
    assertThat(formPartlySigned(other, Base.MARK + "1-0123456789abcdef\n"))
        .as("unsigned-export")
        .contains("luna. NS has no signature");
  }

  private static String formPartlySigned(Path other, String comment) throws Exception {
    Path zone =
        Files.writeString(
            other.resolve("luna.zone"),
            comment
                + """
            $ORIGIN luna.
            @ 60 SOA ns.test. ops.test. 1 1 1 1 1
            @ 60 NS ns.test.
            @ 60 DNSKEY 257 3 13 AQNR
            @ 60 RRSIG SOA 13 1 60 9 1 1 luna. AQNR
            """);
    Path folder = other.resolve("site");
    Shell.interisland(
            "init", "luna", "--dir", folder, "--number=2", "--host=127.0.0.1", "--zone", zone)
        .ok();

    return Shell.interisland("form", folder.resolve("luna-1.toml")).err();
  }

  private Path backUp(long takenAt) throws IOException {
    Path checkpoint = Folders.list(data(1).resolve("checkpoints")).getFirst();
    Path file = site.resolve("backup");
    BackupFile.write(
        BackupFile.label("earth", epoch, 1, takenAt, checkpoint),
        checkpoint,
        Files.newOutputStream(file));
    return file;
  }

  private Path config(int node) {
    return site.resolve("earth-" + node + ".toml");
  }

  private Path data(int node) {
    return NodeConfig.read(config(node)).data();
  }
}
