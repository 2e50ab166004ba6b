package interisland.tools.client;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** A body that can be sent again, even if it came through a pipe, unless it is large. */
public final class KeptBody implements ApiClient.Body {
  public static final int MAX_BYTES = 4 << 20;

  private final ApiClient.Body source;
  private @Nullable ByteArrayOutputStream kept = new ByteArrayOutputStream();
  private boolean whole;

  public KeptBody(ApiClient.Body source) {
    this.source = source;
  }

  /** The bytes that were sent, or null if they were too many. */
  public @Nullable InputStream again() {
    return whole && kept != null ? new ByteArrayInputStream(kept.toByteArray()) : null;
  }

  boolean canRepeat() {
    return whole && kept != null;
  }

  @Override
  public void writeTo(OutputStream out) throws IOException {
    if (whole && kept != null) {
      kept.writeTo(out);
      return;
    }
    source.writeTo(
        new FilterOutputStream(out) {
          @Override
          public void write(int one) throws IOException {
            write(new byte[] {(byte) one}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
            if (kept != null && kept.size() <= MAX_BYTES - length) {
              kept.write(bytes, offset, length);
            } else {
              kept = null;
            }
          }
        });
    whole = true;
  }
}
