package interisland.tools.client;

import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Replies and times as people read them. */
public final class Wording {
  private Wording() {}

  /** An answer's records, then a comment on where they came from; or a pending answer's ticket. */
  public static String answer(JsonNode answer) {
    String status = answer.path("status").asString("");
    if (status.equals("pending")) {
      return "; pending: ticket %s, expected %s"
          .formatted(answer.path("ticket").asString(""), expected(answer));
    }
    StringBuilder text = new StringBuilder();
    answer.path("records").forEach(record -> text.append(record.asString()).append('\n'));
    text.append("; ").append(status);
    if (answer.hasNonNull("zone")) {
      text.append(
          ": zone %s serial %s, %s"
              .formatted(
                  answer.path("zone").asString(), answer.path("serial").asString(""), age(answer)));
    }
    if (answer.has("awaiting")) {
      text.append(
          "\n; awaiting %s, expected %s"
              .formatted(answer.path("awaiting").asString(), expected(answer)));
    }
    return text.toString();
  }

  /** Where each name of a chain belongs, then why it does or does not resolve, and what to do. */
  public static String explanation(JsonNode found) {
    StringBuilder text = new StringBuilder();
    for (JsonNode step : found.path("steps")) {
      text.append(step.path("name").asString()).append('\n');
      for (String field : List.of("suffix", "island", "zone", "held")) {
        text.append(
            "  %-8s%s\n"
                .formatted(
                    field + ":", step.hasNonNull(field) ? step.path(field).asString() : "none"));
      }
      for (JsonNode zone : found.path("zones")) {
        if (zone.path("zone").equals(step.path("zone"))) {
          text.append("  serial: %s, %s\n".formatted(zone.path("serial").asString(), age(zone)));
        }
      }
    }
    text.append(found.path("reason").asString());
    if (found.hasNonNull("remedy")) {
      text.append('\n').append(found.path("remedy").asString());
    }
    for (JsonNode alarm : found.path("alarms")) {
      text.append(
          "\nALARM %s %s: %s"
              .formatted(
                  alarm.path("kind").asString(),
                  alarm.path("subject").asString(),
                  alarm.path("cause").asString()));
    }
    return text.toString();
  }

  /** The age of an answer, or of a zone in a status. */
  public static String age(JsonNode source) {
    if (!source.hasNonNull("age_s")) {
      return "not shown yet";
    }
    String age = span(source.path("age_s").asDouble(0)) + " old";
    return source.path("stale").asBoolean(false) ? "STALE, " + age : age;
  }

  /** A number and its noun, which must have a regular plural. */
  public static String count(long number, String noun) {
    return number + " " + (number == 1 ? noun : noun.replaceFirst("(?<![aeiou])y$", "ie") + "s");
  }

  /** A length of time in its two largest units. */
  public static String span(double seconds) {
    Duration time = Duration.ofSeconds(Math.round(seconds));
    if (time.toDays() > 0) {
      return time.toDays() + " d " + time.toHoursPart() + " h";
    }
    if (time.toHours() > 0) {
      return time.toHours() + " h " + time.toMinutesPart() + " min";
    }
    return time.toMinutes() > 0
        ? time.toMinutes() + " min " + time.toSecondsPart() + " s"
        : time.toSeconds() + " s";
  }

  private static String expected(JsonNode pending) {
    return pending.hasNonNull("expected_at")
        ? pending.path("expected_at").asString()
        : pending.path("link_silent").asBoolean(false)
            ? "once the link, which is silent, works again"
            : "after the plan's last contact";
  }
}
