package interisland.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.Folders;
import interisland.tools.client.ApiClient;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What an ordinary backup does about a {@code backup --supersede} that has not finished. */
class KilledSupersedeIT {
  private static final long JUMP = 900_000_000;

  @Test
  void itTakesBackTheCeilingsOfOneThatWasKilledInItsDownload() throws Exception {
    try (Drill drill = Drill.alone("killed-supersede", 1)) {
      backUp(drill, "before");
      long round = begin(drill);

      assertThat(backUp(drill, "after")).doesNotContain("void");

      assertThatThrownBy(() -> tell(drill, CeilingRoutes.SAVING, round))
          .hasMessageContaining("void");
      long shown = restore(drill, "after");
      assertThat(restore(drill, "before")).isGreaterThan(shown);
    }
  }

  @Test
  void itFinishesOneThatMayHaveSavedItsFile() throws Exception {
    try (Drill drill = Drill.alone("saved-supersede", 1)) {
      tell(drill, CeilingRoutes.SAVING, begin(drill));

      assertThat(backUp(drill, "after")).contains("All earlier backups are void");

      assertThat(backUp(drill, "later")).doesNotContain("void");
      assertThat(restore(drill, "after")).isGreaterThan(JUMP);
    }
  }

  @Test
  void aProgramThatOnlyDownloadsIsRefusedUntilThatOneIsFinished() throws Exception {
    try (Drill drill = Drill.alone("downloaded-supersede", 1)) {
      tell(drill, CeilingRoutes.SAVING, begin(drill));

      assertThatThrownBy(() -> download(drill, "refused")).hasMessageContaining("unfinished");

      assertThat(backUp(drill, "finishing")).contains("All earlier backups are void");
      download(drill, "after");
      long shown = restore(drill, "after");
      assertThat(restore(drill, "finishing")).isGreaterThan(shown);
    }
  }

  @Test
  void soItIsAfterOneThatShowedNoLifeAsEarlierVersionsDo() throws Exception {
    try (Drill drill = Drill.alone("lifeless-supersede", 1)) {
      var _ = drill.client("earth-1").post(CeilingRoutes.SUPERSEDE, new byte[0]);

      assertThatThrownBy(() -> download(drill, "refused")).hasMessageContaining("unfinished");
    }
  }

  private static void download(Drill drill, String name) throws IOException {
    try (var in =
        drill.client("earth-1").download(RecoveryRoutes.BACKUP, RecoveryRoutes.PATIENCE)) {
      Files.copy(in, drill.file(name));
    }
  }

  @Test
  void itWaitsForOneThatIsStillAtWork() throws Exception {
    try (Drill drill = Drill.alone("slow-supersede", 1)) {
      long round = begin(drill);
      var routine = CompletableFuture.supplyAsync(() -> backUp(drill, "routine"));
      for (int second = 0; second < 2 * CeilingRoutes.SILENCE.toSeconds(); second++) {
        Thread.sleep(1000);
        tell(drill, CeilingRoutes.ALIVE, round);
      }
      assertThat(routine).isNotDone();

      tell(drill, CeilingRoutes.SAVING, round);
      tell(drill, CeilingRoutes.SUPERSEDED, round);

      var _ = routine.join();
      assertThat(restore(drill, "routine")).isGreaterThan(JUMP);
    }
  }

  /** The command's calls before its download. */
  private static long begin(Drill drill) throws IOException {
    ApiClient client = drill.client("earth-1");
    String call = CeilingRoutes.SUPERSEDE + "?serials=earth.%3D" + JUMP;
    long round = client.post(call, new byte[0]).body().path("round").asLong();
    tell(drill, CeilingRoutes.ALIVE, round);
    return round;
  }

  private static void tell(Drill drill, String call, long round) throws IOException {
    var _ = drill.client("earth-1").post(call + "?round=" + round, new byte[0]);
  }

  private static String backUp(Drill drill, String name) {
    return drill.lab().command("backup", drill.file(name), "--island=earth").ok();
  }

  /**
   * Gives the serial that it leads to. The data folder is lost, so it tells the restore nothing.
   */
  private static long restore(Drill drill, String name) throws Exception {
    drill.kill("earth-1");
    Path data = drill.data("earth-1");
    Folders.delete(data);
    Shell.interisland("restore", drill.file(name), drill.config("earth-1")).ok();
    drill.lab().restart("earth-1");
    drill.lab().resume("earth");
    return drill.lookUp("earth-1", "earth.").path("serial").asLong();
  }
}
