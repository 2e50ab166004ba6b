package interisland.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import interisland.base.store.Folders;
import interisland.base.store.RocksDisk;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StampTest {
  private final Path folder;
  private final RocksDisk disk;
  private final Stamp stamp;

  /** The stamp's owner is set until its time of change has moved on. */
  StampTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    disk = new RocksDisk(folder.resolve("data"));
    stamp = Stamp.create(disk, 1);
    Path file = Folders.list(Stamp.folder(disk)).getFirst();
    while (disk.identity(file).equals(stamp.identity())) {
      Files.setOwner(file, Files.getOwner(file));
    }
  }

  @AfterEach
  void close() {
    disk.close();
  }

  @Test
  void aStampOutlastsAChown() {
    assumeTrue(Shell.run("fallocate", "-n", "-l", 4096, folder.resolve("data/lock")).status() == 0);
    assertThat(stamp.isIntact(disk)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a data copy; rm -r data; mv copy data",
        "cp -a data copy; cp -a copy/. data",
        "cp -rL data copy; cp -r copy/. data",
        "cp -al data copy; mv data aside; mv copy data",
        "tar cf copy data; tar xf copy",
        "tar cf copy data; tar --overwrite -xf copy"
      })
  void aCopyHasNoStampEvenIfItIsPutBackInPlace(String commands) {
    run(commands);
    assertThat(stamp.exists(disk)).isTrue();
    assertThat(stamp.isIntact(disk)).isFalse();
  }

  @Test
  void aCopyOfHardLinksLosesItsStampOnceTheLogHasGoneOn() {
    run("cp -al data copy");
    try (LogStore log = new LogStore(disk.open(disk.root().resolve("log")))) {
      Stamp.create(disk, 2).apply(disk, log);
    }
    run("rm -r data; mv copy data");
    assertThat(stamp.exists(disk)).isTrue();
    assertThat(stamp.isIntact(disk)).isFalse();
  }

  private void run(String commands) {
    Shell.run("env", "-C", folder, "sh", "-ec", commands).ok();
  }
}
