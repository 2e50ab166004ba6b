package interisland.cluster.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParityTest {
  private static final int STRIPE = Parity.COLUMNS * Parity.BLOCK_BYTES;

  @TempDir private Path folder;
  private Path file;
  private byte[] sound;
  private int checksum;
  private Parity parity;
  private byte[] record;

  private void create(int size) throws IOException {
    sound = new byte[size];
    new Random(size).nextBytes(sound);
    file = Files.write(folder.resolve("file"), sound);
    checksum = Manifest.File.of("file", file).checksum();
    parity = new Parity(size);
    record = parity.record(file, checksum);
  }

  private byte[] flip(int from, int length) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    for (int i = from; i < from + length; i++) {
      bytes[i] ^= 1;
    }
    Files.write(file, bytes);
    return bytes;
  }

  @ParameterizedTest
  @CsvSource({
    "1, 0, 1",
    "5000, 0, 5000",
    "300001, 300000, 1",
    "300001, 4095, 61440",
    "300001, 65536, 65536"
  })
  void aStretchIsMadeAgain(int size, int from, int length) throws IOException {
    create(size);
    flip(from, length);
    parity.mend(file, record);
    assertThat(file).hasBinaryContent(sound);
  }

  @Test
  void soIsAnEndThatWasCutOff() throws IOException {
    create(300_001);
    Files.write(file, Arrays.copyOf(sound, 290_000));
    parity.mend(file, record);
    assertThat(file).hasBinaryContent(sound);
  }

  @Test
  void twoBlocksOfOneColumnAreLeftAsTheyAre() throws IOException {
    create(300_001);
    flip(5, 1);
    byte[] damaged = flip(STRIPE + 9, 1);
    parity.mend(file, record);
    assertThat(file).hasBinaryContent(damaged);
  }

  @Test
  void aDamagedRecordWritesNothing() throws IOException {
    create(300_001);
    byte[] damaged = flip(5, 1);
    record[77] ^= 1;
    parity.mend(file, record);
    parity.mend(file, Arrays.copyOf(record, 100));
    assertThat(file).hasBinaryContent(damaged);
  }

  @Test
  void aDamagedFileGetsNoRecord() throws IOException {
    create(5000);
    flip(5, 1);
    assertThatThrownBy(() -> parity.record(file, checksum)).hasMessageContaining("is damaged");
  }
}
