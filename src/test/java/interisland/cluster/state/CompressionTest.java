package interisland.cluster.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Some commands compress a message to another island, and store the result. Members that run
 * different versions must store the same bytes, so a zstd that packs differently cannot simply be
 * swapped in: those commands would first have to carry their messages ready made.
 */
class CompressionTest {
  @ParameterizedTest
  @CsvSource({"3, 3671169661", "6, 85566851"})
  void zstdPacksAsItAlwaysHas(int level, long checksum) {
    String text =
        IntStream.range(0, 5000).mapToObj(i -> "host-" + i * i).collect(Collectors.joining("."));
    CRC32C crc = new CRC32C();
    crc.update(Zstd.compress(text.getBytes(UTF_8), level));
    assertThat(crc.getValue()).isEqualTo(checksum);
  }
}
