package interisland.node.config;

import interisland.base.codec.Json;
import interisland.federation.plan.Contact;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** Reads HDTN's JSON contact plan. Rates there are bits a second, and 0 is no limit. */
final class HdtnPlan {
  /**
   * The file does not say whether its times are relative. From 31 years up, they are Unix times.
   */
  private static final double FIRST_UNIX_SECOND = 1e9;

  private static final double MAX_VALUE = 1e12;

  private HdtnPlan() {}

  static PlanFile parse(String text, Path file, PlanFile.Context context) {
    List<Contact> contacts = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    int line = 1;
    try (JsonParser parser =
        Json.MAPPER
            .reader()
            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .createParser(text)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IllegalArgumentException("an HDTN plan is an object with a list of contacts");
      }
      for (String key = parser.nextName(); key != null; key = parser.nextName()) {
        if (parser.nextToken() != JsonToken.START_ARRAY || !key.equals("contacts")) {
          var _ = parser.skipChildren();
          continue;
        }
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          line = parser.currentTokenLocation().getLineNr();
          Contact contact = contact(parser.readValueAsTree(), context);
          if (contact.endMs() <= contact.startMs()) {
            warnings.add(file + ":" + line + ": a contact that ends before it starts is left out");
          } else if (!contact.from().equals(contact.to())) {
            contacts.add(PlanFile.checked(contact, file, line));
          }
        }
      }
    } catch (JacksonException e) {
      throw PlanFile.fault(
          file,
          e.getLocation() == null ? line : e.getLocation().getLineNr(),
          e.getOriginalMessage());
    } catch (IllegalArgumentException e) {
      throw PlanFile.fault(file, line, e.getMessage());
    }
    return new PlanFile("HDTN", contacts, warnings);
  }

  private static Contact contact(JsonNode entry, PlanFile.Context context) {
    double start = number(entry, "startTime");
    double end = number(entry, "endTime");
    long zero = start >= FIRST_UNIX_SECOND ? 0 : context.start();
    double rate =
        entry.has("rateBitsPerSec") || !entry.has("rate")
            ? number(entry, "rateBitsPerSec")
            : number(entry, "rate") * 1e6;
    long delay = entry.has("owlt") ? millis(number(entry, "owlt")) : 0;
    return new Contact(
        context.name((long) number(entry, "source")),
        context.name((long) number(entry, "dest")),
        zero + millis(start),
        zero + millis(end),
        0,
        rate == 0 ? Contact.MAX_BITS_PER_SECOND : Math.round(rate),
        delay,
        delay);
  }

  /** HDTN also takes a number in quotes. */
  private static double number(JsonNode entry, String key) {
    double value = entry.path(key).asDouble(-1);
    if (!entry.hasNonNull(key) || !(value >= 0 && value <= MAX_VALUE)) {
      throw new IllegalArgumentException(
          key + (entry.has(key) ? " must be a number from 0 to 10^12" : " is missing"));
    }
    return value;
  }

  private static long millis(double seconds) {
    return Math.round(seconds * 1000);
  }
}
