package interisland.node.config;

import interisland.federation.plan.Contact;
import java.util.List;

/** A time, in the sender's mission milliseconds, when one direction carries nothing. */
public record Blackout(String from, String to, long startMs, long endMs) {

  /** The contacts, less the times of the blackouts. */
  public static List<Contact> cut(List<Contact> contacts, List<Blackout> blackouts) {
    List<Contact> left = contacts;
    for (Blackout blackout : blackouts) {
      left = left.stream().flatMap(contact -> blackout.cutFrom(contact).stream()).toList();
    }
    return left;
  }

  private List<Contact> cutFrom(Contact contact) {
    return contact.from().equals(from) && contact.to().equals(to)
        ? contact.without(startMs, endMs)
        : List.of(contact);
  }
}
