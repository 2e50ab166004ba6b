package interisland.node;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.node.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZoneEditsTest {
  @TempDir private Path folder;

  @Test
  void aPathThatMovedWithItsSiteIsNoEdit() throws IOException {
    Set<Setting> old = zones("old/zones", "00");
    Set<Setting> moved = zones("new/zones", "00");
    assertThat(ZoneEdits.followMoves(old, moved)).isEqualTo(moved);

    assertThat(ZoneEdits.followMoves(old, zones("new/others", "00"))).isEqualTo(old);
    assertThat(ZoneEdits.followMoves(old, zones("new/zones", "01"))).isEqualTo(old);
    Files.createDirectories(folder.resolve("old/zones"));
    assertThat(ZoneEdits.followMoves(old, moved)).isEqualTo(old);
  }

  @Test
  void aPathMustKeepItsPlaceInTheSite() throws IOException {
    Set<Setting> old = site("old", "old/z");
    assertThat(ZoneEdits.followMoves(old, site("old", "old/v2/z"))).isEqualTo(old);
    assertThat(ZoneEdits.followMoves(old, site("new", "new/v2/z"))).isEqualTo(old);

    Files.createDirectories(folder.resolve("old/z"));
    assertThat(ZoneEdits.followMoves(old, site("copy", "copy/z")))
        .containsAll(zones("copy/z", "00"));
  }

  private Set<Setting> site(String site, String path) {
    return Set.of(
        new Setting("site", folder.resolve(site).toString(), ""),
        zones(path, "00").iterator().next());
  }

  private Set<Setting> zones(String path, String digest) {
    return Set.of(new Setting(Setting.ZONES, folder.resolve(path).toString(), digest));
  }
}
