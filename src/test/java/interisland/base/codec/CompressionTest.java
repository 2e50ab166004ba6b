package interisland.base.codec;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompressionTest {
  @Test
  void badDataIsMalformed() {
    assertThatThrownBy(() -> Compression.run("bad", () -> Zstd.decompress(new byte[20], 100)))
        .isInstanceOf(MalformedException.class)
        .hasMessage("bad");
  }

  @Test
  void aLackOfMemoryIsNot() {
    for (RuntimeException lack :
        List.of(
            new ZstdException(-Zstd.errMemoryAllocation()),
            new IllegalStateException("ZSTD_createDeCompressCtx failed"))) {
      assertThatThrownBy(
              () ->
                  Compression.run(
                      "bad",
                      () -> {
                        throw lack;
                      }))
          .isInstanceOf(OutOfMemoryError.class);
    }
  }
}
