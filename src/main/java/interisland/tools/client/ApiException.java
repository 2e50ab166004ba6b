package interisland.tools.client;

import java.io.IOException;
import java.net.URI;
import tools.jackson.databind.JsonNode;

/** A server's reply that is an error. */
public final class ApiException extends IOException {
  private final URI server;
  private final int status;
  private final boolean overtaken;
  private final transient JsonNode body;

  ApiException(URI server, int status, JsonNode body, boolean overtaken) {
    super(
        "%s (HTTP %d from %s)"
            .formatted(body.path("error").asString(body.toString()), status, server));
    this.server = server;
    this.status = status;
    this.body = body;
    this.overtaken = overtaken;
  }

  /** The same error, in other words. */
  public ApiException withBody(JsonNode other) {
    return new ApiException(server, status, other, overtaken);
  }

  /** Whether the call was held up on its way, and may be sent again with a new stamp. */
  public boolean wasOvertaken() {
    return overtaken;
  }

  public int status() {
    return status;
  }

  public JsonNode body() {
    return body;
  }
}
