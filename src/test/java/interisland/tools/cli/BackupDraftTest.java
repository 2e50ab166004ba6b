package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDraftTest {
  @TempDir Path folder;

  private static void save(Path file, String text) throws IOException {
    var _ = BackupDraft.replace(file, draft -> Files.writeString(draft, text));
  }

  @Test
  void aSlowBackupDoesNotReplaceALaterOne() {
    Path file = folder.resolve("b");
    assertThatThrownBy(
            () ->
                BackupDraft.replace(
                    file,
                    draft -> {
                      Files.writeString(draft, "old");
                      save(file, "new");
                      return draft;
                    }))
        .hasMessageContaining("finished first");
    assertThat(file).hasContent("new");
    assertThat(Folders.list(folder)).containsExactly(file);
  }

  @Test
  void backupsToDifferentFilesMayOverlap() throws IOException {
    var _ =
        BackupDraft.replace(
            folder.resolve("b.1"),
            draft -> {
              save(folder.resolve("b"), "new");
              return draft;
            });
    assertThat(Folders.list(folder)).hasSize(2);
  }

  @Test
  void aLinkIsFollowedAndNeverReplaced() throws IOException {
    Path kept = folder.resolve("kept");
    Path link = Files.createSymbolicLink(folder.resolve("link"), kept);
    assertThatThrownBy(() -> save(link, "new")).hasMessageContaining("a link to a file");
    save(kept, "old");
    save(link, "new");
    assertThat(link).isSymbolicLink();
    assertThat(kept).hasContent("new");
  }
}
