package interisland.ticket;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A page of the names that have had tickets: the pending ones, and then the answered ones. So a
 * ticket that is answered between two pages may come twice, and is never left out.
 *
 * @param next where the next page starts, or null after the last
 */
public record MissedNames(List<Missed> names, @Nullable String next) {
  private static final int TICKETS_AT_ONCE = 1000;
  private static final Pattern PLACE = Pattern.compile("([pa])(\\d{1,18})");

  /**
   * One ticket.
   *
   * @param requester the same for all tickets of one inbox
   */
  public record Missed(Name name, String requester, boolean pending) {}

  /**
   * Reads those at or below a name, on the state loop.
   *
   * @param since the elapsed time before which answered tickets are left out
   */
  public static MissedNames read(Tickets tickets, Name under, long since, @Nullable String from) {
    Matcher place = PLACE.matcher(from == null ? "p0" : from);
    if (!place.matches()) {
      throw Refusal.invalid("'from' is not the 'next' of an earlier page");
    }
    TicketStore store = tickets.ticketStore();
    boolean pending = place.group(1).equals("p");
    long start = Long.parseLong(place.group(2));
    List<Ticket> page =
        pending
            ? store.waiting(start, store.waitingEnd(), TICKETS_AT_ONCE)
            : store.answered(start, TICKETS_AT_ONCE);
    return new MissedNames(
        page.stream()
            .filter(ticket -> ticket.question().name().isWithin(under))
            .map(MissedNames::missed)
            .toList(),
        page.size() == TICKETS_AT_ONCE
            ? place.group(1) + (page.getLast().place() + 1)
            : pending ? "a" + store.firstAnswerSince(since) : null);
  }

  private static Missed missed(Ticket ticket) {
    return new Missed(
        ticket.question().name(),
        HexFormat.of().formatHex(ticket.application().inbox()),
        !ticket.answered());
  }
}
