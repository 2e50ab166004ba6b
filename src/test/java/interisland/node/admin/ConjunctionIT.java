package interisland.node.admin;

import static interisland.tools.lab.RunningLab.contact;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator follows the guide to preparing for a blackout. */
class ConjunctionIT {
  @AutoClose private static RunningLab lab;

  @BeforeAll
  static void up() throws IOException {
    lab =
        RunningLab.up(
            "conjunction",
            """
        [islands.earth]
        nodes = 1
        suffixes = ["earth."]
        zones = ["ZONES/earth.zone", "ZONES/library.earth.zone"]
        [islands.tharsis]
        nodes = 1
        suffixes = ["tharsis."]
        zones = ["ZONES/tharsis.zone"]
        replicate = ["earth."]
        """
                + contact("earth", "tharsis", 0, 1_000_000, 0.05));
  }

  private static Shell.Result atTharsis(Object... words) {
    return lab.command(List.of(words), "--island", "tharsis");
  }

  private static List<String> list(String... options) {
    return atTharsis("names", "list", List.of(options), "--plain").ok().strip().lines().toList();
  }

  @Test
  void whatWasMissedIsCountedListedAndPinned(@TempDir Path folder) throws IOException {
    // A lookup would count, so the status must tell when the replica has come.
    eventually(() -> assertThat(atTharsis("status").out()).containsPattern("(?m)^earth\\. +1 "));
    eventually(() -> assertThat(lab.dig("tharsis-1", "films.library.earth")).contains("10.0.1.12"));
    lab.command("lab", "link", "down", "earth", "tharsis").ok();
    lab.dig("tharsis-1", "music.library.earth");
    lab.dig("tharsis-1", "music.library.earth", "AAAA");
    lab.curl("tharsis-1", "/v1/lookup?name=music.library.earth", "-H", "Requester: another");
    lab.dig("tharsis-1", "tharsis", "SOA");
    lab.dig("tharsis-1", "earth", "SOA");

    assertThat(atTharsis("names", "list", "--missed", "--since", "14d").ok())
        .containsPattern("music.library.earth. +2 +pending\\nfilms.library.earth. +1 +answered");
    assertThat(atTharsis("status").out()).containsPattern("1 fetched, \\d+ missed, a hit rate of");
    assertThat(lab.curl("tharsis-1", "/metrics").out())
        .contains("lookups_total{held=\"fetched\"} 1.0\n", "lookups_total{held=\"whole\"} 1.0\n")
        .containsPattern("lookups_total.held=.own.. [1-9]");

    lab.command("lab", "link", "up", "earth", "tharsis").ok();
    Path missed = Files.write(folder.resolve("missed"), list("--missed"));
    atTharsis("preload", missed, "--wait", 60).ok();
    Path more = Files.writeString(folder.resolve("more"), "manuals.library.earth\n");
    atTharsis("preload", more, "--for-now", "--wait", 60).ok();
    assertThat(list("--pinned")).containsExactly("films.library.earth.", "music.library.earth.");
    assertThat(list("--by-use")).hasSize(3);

    atTharsis("names", "drop", "films.library.earth").ok();
    assertThat(atTharsis("names", "list", "--pinned").ok())
        .containsPattern("music.library.earth. +held")
        .doesNotContain("films");
    assertThat(atTharsis("names", "list", "--pinned", "--missed").err()).contains("only one of");
    assertThat(atTharsis("names", "list", "--since", "1d").err()).contains("goes with --missed");
  }
}
