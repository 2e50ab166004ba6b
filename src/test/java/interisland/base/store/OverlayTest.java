package interisland.base.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverlayTest {
  /** A store that was opened only to be read refuses writes, as one on a full disk does. */
  @Test
  void writesThatTheDiskRefusesFailNoScanAndShowInIt(@TempDir Path root) {
    try (RocksDisk disk = new RocksDisk(root)) {
      try (Store store = disk.open(root.resolve("store"))) {
        List.of("b", "d", "f", "h").forEach(key -> store.put(bytes(key), bytes("0")));
        store.sync();
      }
      try (Store store = disk.openRemains(root.resolve("store"))) {
        List.of("a", "c", "d", "i", "z").forEach(key -> store.put(bytes(key), bytes("1")));
        store.delete(bytes("f"));
        store.delete(bytes("g"));

        List<String> all = List.of("b0", "c1", "d1", "h0", "i1");
        for (int limit = 1; limit <= all.size() + 1; limit++) {
          assertThat(scan(store, limit)).isEqualTo(all.stream().limit(limit).toList());
        }
        assertThatThrownBy(store::sync).isInstanceOf(UncheckedIOException.class);
      }
    }
  }

  private static List<String> scan(Store store, int limit) {
    List<String> rows = new ArrayList<>();
    store.scan(
        bytes("b"),
        bytes("z"),
        (key, value) ->
            rows.add(new String(key, UTF_8) + new String(value, UTF_8)) && rows.size() < limit);
    return rows;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
