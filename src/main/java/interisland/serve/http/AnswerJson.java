package interisland.serve.http;

import interisland.base.health.Refusal;
import interisland.dns.Rr;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Expectation;
import interisland.zone.lookup.Overrides;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** An answer's fields, the same in a lookup, a ticket and an inbox. */
final class AnswerJson {
  private AnswerJson() {}

  static ObjectNode pending(ObjectNode body, String ticket, Expectation expected) {
    return expected(body.put("status", "pending").put("ticket", ticket), expected);
  }

  /** An answered ticket's aliases, if it has any, as far as a name that is on its way. */
  static ObjectNode incomplete(ObjectNode body, Answer answer, Expectation expected) {
    body.put("status", "incomplete");
    if (answer.missesTarget()) {
      records(body, answer);
    } else {
      body.putArray("records");
    }
    return expected(body.put("awaiting", answer.last().toString()), expected);
  }

  private static ObjectNode expected(ObjectNode body, Expectation expected) {
    body.put("expected_at", expected.at().isEmpty() ? null : expected.text());
    return expected.linkSilent() ? body.put("link_silent", true) : body;
  }

  /** The origin has refused to send the last name, or to confirm that it is absent. */
  static ObjectNode unfetchable(ObjectNode body, Answer answer) {
    return refused(body, answer.last() + " cannot be fetched from its origin");
  }

  private static ObjectNode refused(ObjectNode body, String error) {
    return body.put("status", "refused").put("error", error);
  }

  /** For any answer but a miss. */
  static ObjectNode fill(ObjectNode body, Answer answer) {
    Answer.Status status = answer.status();
    if (status == Answer.Status.REFUSED) {
      return refused(body, answer.last() + " is in no island's zone");
    }
    if (status == Answer.Status.AWAITS_RESUME) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, Overrides.WAITING);
    }
    return records(body.put("status", status.name().toLowerCase(Locale.ROOT)), answer);
  }

  private static ObjectNode records(ObjectNode body, Answer answer) {
    Answer.Source first = answer.zones().getFirst();
    long ageMs = answer.zones().stream().mapToLong(Answer.Source::ageMs).max().orElseThrow();
    body.put("zone", first.zone().apex().toString());
    body.put("serial", Integer.toUnsignedLong(first.serial()));
    body.put("stale", answer.stale()).put("age_s", ageMs / 1000);
    addAll(body.putArray("records"), answer.records());
    if (answer.status() == Answer.Status.REFERRAL) {
      addAll(body.putArray("authority"), answer.authority());
    }
    ArrayNode zones = body.putArray("zones");
    for (Answer.Source source : answer.zones()) {
      zones
          .addObject()
          .put("zone", source.zone().apex().toString())
          .put("serial", Integer.toUnsignedLong(source.serial()))
          .put("stale", source.stale());
    }
    return body;
  }

  private static void addAll(ArrayNode array, List<Rr> records) {
    records.forEach(record -> array.add(record.toString()));
  }
}
