package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.Folders;
import interisland.tools.lab.Endpoints;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Disks that come back old, empty or damaged, under real processes. */
class DisksIT {
  private static final String A = "earth-1";
  private static final String B = "earth-2";
  private static final String C = "earth-3";

  /** Several election timeouts, in which a wrong majority would have formed. */
  private static final Duration WATCH = Duration.ofSeconds(4);

  enum Return {
    EMPTY,
    OLDER_COPY,
    OLDER_FOLDER_MOVED_BACK,
    DAMAGED
  }

  @ParameterizedTest
  @EnumSource
  void aNodeThatForgotAWriteAndOneThatNeverHadItDoNotCarryOn(Return how) throws Exception {
    try (Drill drill = Drill.alone("disk-" + how.name().toLowerCase(Locale.ROOT), 3)) {
      Path old = drill.file("old");
      drill.kill(B);
      if (how == Return.OLDER_FOLDER_MOVED_BACK) {
        Folders.move(drill.data(B), old);
      } else {
        Shell.run("cp", "-a", drill.data(B), old).ok();
      }
      drill.lab().restart(B);
      drill.add(B, "early.earth.");
      drill.await(C, "early.earth.", "ok");
      drill.kill(C);
      eventually(() -> drill.add(A, "saved.earth."));
      drill.kill(A, B);
      if (how == Return.DAMAGED) {
        damage(drill.data(B).resolve("log"));
      } else {
        Folders.delete(drill.data(B));
        if (how != Return.EMPTY) {
          Folders.move(old, drill.data(B));
        }
      }

      drill.start(B, C);
      eventually(() -> assertThat(List.of(drill.status(B), drill.status(C))).hasSize(2));
      for (long began = System.nanoTime(); System.nanoTime() - began < WATCH.toNanos(); ) {
        for (String node : List.of(B, C)) {
          assertThatThrownBy(() -> drill.lookUp(node, "saved.earth."))
              .hasMessageContaining("no node could answer");
          assertThatThrownBy(() -> drill.add(node, "usurper.earth."))
              .isInstanceOf(IOException.class);
        }
      }
      drill.awaitAlarm(B, "untrusted-folder");

      drill.lab().restart(A);
      for (String node : List.of(A, B, C)) {
        drill.await(node, "early.earth.", "ok");
        assertThat(drill.outcome(node, "saved.earth.")).isEqualTo("ok");
      }
      eventually(() -> assertThat(drill.alarms(B)).isEqualTo("[]"));
    }
  }

  @Test
  void aLoneGatewayWithNeitherCopyOfItsTicketJournalWaitsForTheOperator() throws Exception {
    try (Drill drill = Drill.alone("lost-journal", 1)) {
      drill.add(A, "saved.earth.");
      eventually(() -> assertThat(drill.data(A).resolve("journaled")).exists());
      eventually(() -> assertThat(drill.data(A).resolve("tickets-twin/journal-1")).exists());
      drill.kill(A);
      Folders.delete(drill.data(A).resolve("tickets"));
      drill.lab().restart(A);
      drill.await(A, "saved.earth.", "ok");
      eventually(() -> assertThat(drill.data(A).resolve("tickets/journal-1")).exists());

      drill.kill(A);
      Folders.delete(drill.data(A).resolve("tickets"));
      Folders.delete(drill.data(A).resolve("tickets-twin"));
      drill.start(A);
      drill.awaitAlarm(A, "vouch CONFIG --accept-loss");
      assertThatThrownBy(() -> drill.lookUp(A, "saved.earth.")).isInstanceOf(IOException.class);

      drill.kill(A);
      assertThat(Shell.interisland("vouch", drill.config(A)).err()).contains("--accept-loss");
      Shell.interisland("vouch", drill.config(A), "--accept-loss").ok();
      drill.lab().restart(A);
      drill.await(A, "saved.earth.", "ok");
      eventually(() -> assertThat(drill.alarms(A)).isEqualTo("[]"));
    }
  }

  @Test
  void anyTwoIntactNodesComeBackUnaidedAfterAllAreKilled() throws Exception {
    try (Drill drill = Drill.alone("two-of-three", 3)) {
      List<String> all = List.of(A, B, C);
      for (String absent : all) {
        Load load = new Load(drill, all);
        try (load) {
          load.awaitProgress();
          Shell.run(
                  "kill",
                  "-KILL",
                  drill.lab().endpoints().nodes().stream().map(Endpoints.Node::pid).toList())
              .ok();
        }
        String[] two = all.stream().filter(node -> !node.equals(absent)).toArray(String[]::new);
        drill.lab().restart(two);
        for (String name : load.saved()) {
          assertThat(drill.outcome(two[0], name)).as(name).isEqualTo("ok");
        }
        drill.add(two[1], "without-" + absent + ".earth.");
        drill.lab().restart(absent);
      }
    }
  }

  /** Overwrites some bytes in the middle of the write-ahead log that holds the last entries. */
  private static void damage(Path log) throws IOException {
    Path newest =
        Folders.list(log).stream()
            .filter(file -> file.toString().endsWith(".log"))
            .toList()
            .getLast();
    byte[] bytes = Files.readAllBytes(newest);
    int at = new String(bytes, StandardCharsets.ISO_8859_1).indexOf("saved");
    assertThat(at).isPositive();
    bytes[at] ^= 1;
    Files.write(newest, bytes);
  }
}
