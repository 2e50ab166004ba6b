package interisland.base.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.function.Supplier;

/**
 * Tells zstd's failures apart. Bad data is bad on every node, but a lack of memory is one node's
 * own, and must not become a command's result.
 */
public final class Compression {
  private Compression() {}

  public static byte[] compress(byte[] plain, int level) {
    return run("data does not compress", () -> Zstd.compress(plain, level));
  }

  public static byte[] decompress(byte[] packed, int plainBytes) {
    return run("data does not decompress", () -> Zstd.decompress(packed, plainBytes));
  }

  /** Throws {@link OutOfMemoryError}, or else a {@link MalformedException} with this message. */
  public static <T> T run(String fault, Supplier<T> zstd) {
    try {
      return zstd.get();
    } catch (IllegalStateException noContext) {
      throw new OutOfMemoryError(noContext.getMessage());
    } catch (ZstdException e) {
      if (e.getErrorCode() == Zstd.errMemoryAllocation()) {
        throw new OutOfMemoryError("zstd: " + e.getMessage());
      }
      throw new MalformedException(fault, e);
    }
  }
}
