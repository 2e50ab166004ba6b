package interisland.serve.http;

import static interisland.base.health.Refusal.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The parameters of a call's query. A bad one gives a refusal. */
final class QueryParameters {
  private final Map<String, String> values;

  QueryParameters(String query) {
    values = parse(query);
  }

  /** A parameter of the query. An empty one counts as absent. */
  Optional<String> optional(String name) {
    return Optional.ofNullable(values.get(name)).filter(value -> !value.isEmpty());
  }

  void allowOnly(List<String> known) {
    for (String name : values.keySet()) {
      if (!name.isEmpty() && !known.contains(name)) {
        throw invalid(
            "unknown parameter '"
                + name
                + "'; this call takes "
                + (known.isEmpty() ? "none" : String.join(", ", known)));
      }
    }
  }

  String required(String name) {
    return optional(name).orElseThrow(() -> invalid("the parameter '" + name + "' is missing"));
  }

  /** A parameter that is a whole number from 0 up, and 0 if absent. */
  long count(String name) {
    String text = optional(name).orElse("0");
    if (!text.matches("[0-9]{1,18}")) {
      throw invalid("'" + name + "' must be a whole number from 0 up, not '" + text + "'");
    }
    return Long.parseLong(text);
  }

  /** False if absent. A flag without a value is refused, as either reading could be wrong. */
  boolean flag(String name) {
    String text = values.getOrDefault(name, "false");
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "1" -> true;
      case "false", "0" -> false;
      default -> throw invalid("'" + name + "' must be true or false, not '" + text + "'");
    };
  }

  private static Map<String, String> parse(String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      String name = decode(parts[0]);
      String value = parts.length == 1 ? "" : decode(parts[1]);
      if (parameters.put(name, value) != null && !name.isEmpty()) {
        throw invalid("the parameter '" + name + "' is given twice");
      }
    }
    return parameters;
  }

  private static String decode(String text) {
    try {
      return URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException e) {
      throw invalid("a '%' in the query must be followed by two hex digits: " + text);
    }
  }
}
