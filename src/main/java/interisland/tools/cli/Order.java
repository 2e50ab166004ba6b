package interisland.tools.cli;

import interisland.tools.client.ApiClient;
import java.io.IOException;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** A command that makes one call with the admin right, and prints its result. */
abstract class Order implements Callable<Integer> {
  @Mixin final Target target = new Target();
  @Mixin final Output output = new Output();

  abstract JsonNode send() throws IOException;

  abstract String describe(JsonNode result);

  @Override
  public Integer call() throws IOException {
    JsonNode result = send();
    output.result(result, () -> describe(result));
    return exitStatus(result);
  }

  int exitStatus(JsonNode result) {
    return 0;
  }

  JsonNode get(String call, @Nullable Object... query) throws IOException {
    return target.authorized().get(path("/v1/admin/" + call, query)).body();
  }

  JsonNode post(String call, @Nullable Object... query) throws IOException {
    return upload(_ -> {}, call, query);
  }

  JsonNode upload(ApiClient.Body body, String call, @Nullable Object... query) throws IOException {
    return upload(target.authorized(), body, call, query);
  }

  static JsonNode upload(
      ApiClient client, ApiClient.Body body, String call, @Nullable Object... query)
      throws IOException {
    return client.post(path("/v1/admin/" + call, query), body).body();
  }

  /** The query is names and values in turn. A null value is left out. */
  static String path(String call, @Nullable Object... query) {
    StringJoiner path = new StringJoiner("&", call + "?", "").setEmptyValue(call);
    for (int i = 0; i < query.length; i += 2) {
      if (query[i + 1] != null) {
        path.add(query[i] + "=" + ApiClient.escape(String.valueOf(query[i + 1])));
      }
    }
    return path.toString();
  }

  /** An array of texts, for people. */
  static String list(JsonNode texts) {
    return texts.isEmpty()
        ? "none"
        : texts.valueStream().map(JsonNode::asString).collect(Collectors.joining(", "));
  }
}
