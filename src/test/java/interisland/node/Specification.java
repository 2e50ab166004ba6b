package interisland.node;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The calls that docs/openapi.yaml describes. */
final class Specification {
  static final JsonNode ROOT = new YAMLMapper().readTree(Path.of("docs/openapi.yaml"));

  record Operation(String method, String path, JsonNode fields) {
    String access() {
      return fields.path("x-access").asString();
    }

    Stream<JsonNode> query() {
      return fields
          .path("parameters")
          .valueStream()
          .filter(each -> each.path("in").asString().equals("query"));
    }
  }

  private Specification() {}

  static List<Operation> operations() {
    List<Operation> all = new ArrayList<>();
    ROOT.path("paths")
        .forEachEntry(
            (path, methods) ->
                methods.forEachEntry(
                    (method, fields) ->
                        all.add(new Operation(method.toUpperCase(Locale.ROOT), path, fields))));
    return all;
  }
}
