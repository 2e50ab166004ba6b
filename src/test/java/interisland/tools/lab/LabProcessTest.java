package interisland.tools.lab;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.RocksDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test asks without a pause, so as to meet the moment at which a command line goes. */
final class LabProcessTest {
  @TempDir Path folder;

  @Test
  void aKilledProcessRunsUntilItHasLetGoOfItsFolder() throws Exception {
    LabProcess node = node();
    Path launcher =
        launcher(
            """
            #!/usr/bin/python3
            import fcntl, time
            lock = open("lock", "w")
            fcntl.lockf(lock, fcntl.LOCK_EX)
            memory = b"x" * 50_000_000
            open("ready", "w").close()
            time.sleep(600)
            """);
    for (int round = 0; round < 100; round++) {
      Process process = start(node, launcher);
      process.toHandle().destroyForcibly();
      while (node.running().isPresent()) {
        Thread.onSpinWait();
      }
      new RocksDisk(folder).close();
    }
  }

  @Test
  void aProcessRunsWhileOneProgramReplacesAnother() throws Exception {
    LabProcess node = node();
    Process process = start(node, launcher("#!/bin/sh\n: >ready\nexec \"$0\" \"$@\"\n"));
    try {
      for (int round = 0; round < 20_000; round++) {
        assertThat(node.running()).isPresent();
      }
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private LabProcess node() {
    return new LabProcess(new LabProcess.Spec("earth-1", LabProcess.NODE, "", "", false), folder);
  }

  private Path launcher(String script) throws IOException {
    return Files.setPosixFilePermissions(
        Files.writeString(folder.resolve("launcher"), script),
        PosixFilePermissions.fromString("rwx------"));
  }

  private Process start(LabProcess node, Path launcher) throws Exception {
    Path ready = folder.resolve("ready");
    Files.deleteIfExists(ready);
    Process process = node.start(launcher);
    while (!Files.exists(ready)) {
      assertThat(process.isAlive()).as(node.explain("has ended")).isTrue();
      Thread.sleep(5);
    }
    return process;
  }
}
