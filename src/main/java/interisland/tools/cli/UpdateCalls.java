package interisland.tools.cli;

import interisland.tools.client.ApiClient;
import interisland.tools.client.ApiException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;

/**
 * The calls of one {@code update}. If a call is held up on its way and overtaken, this sends what
 * was not saved, since its user still wants that.
 */
final class UpdateCalls {
  private static final String PATH = "/v1/updates";
  private static final JsonFactory JSON = new JsonFactory();
  private static final String IDENTITY = "fileKey,size,lastModifiedTime";
  private static final int MAX_CALLS_IN_VAIN = 5;

  /** Opens a body's bytes once more, or gives null if they are gone. */
  interface Again {
    @Nullable InputStream open() throws IOException;
  }

  private final ApiClient client;
  private final UpdateTally tally = new UpdateTally();

  UpdateCalls(ApiClient client) {
    this.client = client;
  }

  /** Opens a file again only while it is as it is now, since the rest of another would not fit. */
  static Again whileUnchanged(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return () -> null;
    }
    Map<String, Object> first = Files.readAttributes(file, IDENTITY);
    return () -> {
      InputStream in = Files.newInputStream(file);
      if (Files.readAttributes(file, IDENTITY).equals(first)) {
        return in;
      }
      in.close();
      return null;
    };
  }

  long applied() {
    return tally.applied();
  }

  /**
   * Sends a body that follows so many lines. The reply, or the refusal, covers all calls so far.
   */
  JsonNode send(ApiClient.Body whole, Again again, long linesBefore) throws IOException {
    long appliedBefore = tally.applied();
    ApiClient.Body body = whole;
    long lines = linesBefore;
    for (int inVain = 0; ; ) {
      try {
        return tally.add(client.post(PATH, body).body(), lines);
      } catch (ApiException refused) {
        long applied = tally.applied();
        ApiException total = refused.withBody(tally.add(refused.body(), lines));
        inVain = tally.applied() > applied ? 0 : inVain + 1;
        long offset =
            refused.wasOvertaken() && inVain < MAX_CALLS_IN_VAIN
                ? offsetAfter(again, tally.applied() - appliedBefore)
                : -1;
        if (offset < 0) {
          throw total;
        }
        lines = linesBefore + linesIn(again, offset);
        body =
            out -> {
              try (InputStream in = reopen(again)) {
                in.skipNBytes(offset);
                in.transferTo(out);
              }
            };
      }
    }
  }

  /** Where so many transactions end, or -1 if the bytes are gone or are not UTF-8. */
  private static long offsetAfter(Again again, long transactions) throws IOException {
    try (InputStream in = again.open()) {
      if (in == null) {
        return -1;
      }
      JsonParser parser = JSON.createParser(ObjectReadContext.empty(), in);
      for (long i = 0; i < transactions; i++) {
        parser.nextToken();
        parser.skipChildren();
      }
      return parser.currentLocation().getByteOffset();
    }
  }

  private static long linesIn(Again again, long bytes) throws IOException {
    try (InputStream in = new BufferedInputStream(reopen(again))) {
      long lines = 0;
      for (long i = 0; i < bytes; i++) {
        lines += in.read() == '\n' ? 1 : 0;
      }
      return lines;
    }
  }

  private static InputStream reopen(Again again) throws IOException {
    InputStream in = again.open();
    if (in == null) {
      throw new IOException("the file has changed while it was being sent");
    }
    return in;
  }
}
