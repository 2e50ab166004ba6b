package interisland.tools.client;

import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** A body that can be sent again, even if it came through a pipe, unless it is large. */
final class KeptBody implements ApiClient.Body {
  private static final int MAX_BYTES = 4 << 20;

  private final ApiClient.Body source;
  private @Nullable ByteArrayOutputStream kept = new ByteArrayOutputStream();
  private boolean whole;

  KeptBody(ApiClient.Body source) {
    this.source = source;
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
