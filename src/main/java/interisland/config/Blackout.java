package interisland.config;

import interisland.health.Refusal;
import interisland.plan.Contact;
import java.util.ArrayList;
import java.util.List;

/** A time, in the sender's mission milliseconds, when one direction carries nothing. */
public record Blackout(String from, String to, long startMs, long endMs) {
  /** The most windows that blackouts may split one repeating contact into. */
  public static final int MAX_PIECES = 100_000;

  /** The contacts, less the times of the blackouts. */
  public static List<Contact> cut(List<Contact> contacts, List<Blackout> blackouts) {
    List<Contact> left = contacts;
    for (Blackout blackout : blackouts) {
      left = left.stream().flatMap(contact -> blackout.cutFrom(contact).stream()).toList();
    }
    return left;
  }

  private List<Contact> cutFrom(Contact contact) {
    if (!contact.from().equals(from) || !contact.to().equals(to)) {
      return List.of(contact);
    }
    List<Contact> pieces = new ArrayList<>();
    long shift = 0;
    for (; contact.startMs() + shift < endMs; shift += contact.everyMs()) {
      long start = contact.startMs() + shift;
      long end = contact.endMs() + shift;
      if (start < startMs) {
        pieces.add(piece(contact, shift, start, Math.min(end, startMs), 0));
      }
      if (end > endMs) {
        pieces.add(piece(contact, shift, endMs, end, 0));
      }
      if (contact.everyMs() == 0) {
        return pieces;
      }
      if (pieces.size() > MAX_PIECES || shift / contact.everyMs() > 100L * MAX_PIECES) {
        throw new Refusal(
            Refusal.Reason.TOO_LARGE,
            "a blackout splits the contact from %s to %s into more than %d windows"
                .formatted(from, to, MAX_PIECES));
      }
    }
    pieces.add(
        piece(
            contact, shift, contact.startMs() + shift, contact.endMs() + shift, contact.everyMs()));
    return pieces;
  }

  private static Contact piece(Contact whole, long shift, long start, long end, long everyMs) {
    return new Contact(
        whole.from(),
        whole.to(),
        start,
        end,
        everyMs,
        whole.bitsPerSecond(),
        delayAt(whole, start - shift),
        delayAt(whole, end - shift));
  }

  private static long delayAt(Contact contact, long time) {
    double share = (double) (time - contact.startMs()) / (contact.endMs() - contact.startMs());
    return contact.delayMs() + Math.round(share * (contact.endDelayMs() - contact.delayMs()));
  }
}
