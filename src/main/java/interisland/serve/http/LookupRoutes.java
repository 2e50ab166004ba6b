package interisland.serve.http;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.base.heap.Share;
import interisland.base.udp.Scopes;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.Rdata;
import interisland.dns.access.Right;
import interisland.ticket.Question;
import interisland.ticket.Requester;
import interisland.ticket.TicketIssuer;
import interisland.ticket.TicketReader;
import interisland.zone.Zones;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Expectation;
import interisland.zone.lookup.Hits;
import interisland.zone.lookup.Lookup;
import interisland.zone.lookup.Uses;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Lookups, tickets and the inbox. */
public final class LookupRoutes implements RouteGroup {
  /** A longer {@code wait_s} counts as this. */
  public static final Duration MAX_WAIT = Duration.ofMinutes(5);

  public static final int MAX_SECRET_CHARACTERS = 256;

  /** A page of an inbox is longer only if its one answer is. */
  public static final int MAX_PAGE_BYTES = 1 << 20;

  /** How long an inbox call waits for a name that is being fetched again, before it gets 503. */
  private static final Duration NAME_WAIT = Duration.ofSeconds(2);

  // What a record takes as objects and as text, on its way into a reply.
  private static final long HEAP_A_RECORD = 160;
  private static final long HEAP_A_BYTE = 5;

  private final StateContext replica;
  private final Views views;
  private final TicketIssuer desk;
  private final TicketReader counter;
  private final Uses usage;
  private final InboxHolds holds = new InboxHolds();

  /** The consumer notes each held name that a lookup reads. */
  public LookupRoutes(
      StateContext replica, Views views, TicketIssuer desk, TicketReader counter, Uses usage) {
    this.replica = replica;
    this.views = views;
    this.desk = desk;
    this.counter = counter;
    this.usage = usage;
  }

  @Override
  public void addTo(Router router) {
    router.getAtOnce("/v1/lookup", this::lookup, "name", "type", "confirm");
    router.getAtOnce("/v1/tickets/*", this::ticket);
    router.getAtOnce("/v1/inbox", this::inbox, "after", "epoch", "wait_s");
    router.getAtOnce("/v1/admin/inbox", this::everyInbox, "after", "epoch", "wait_s");
  }

  private void lookup(Call call) throws IOException {
    call.requireNetwork();
    Question question =
        new Question(
            Name.of(call.required("name")),
            type(call.parameter("type").orElse("A")),
            call.flag("confirm"));
    Requester requester = requester(call);
    Answer answer = answer(call, Call.awaitUntimed(views.read()).zones(), question);
    ObjectNode body = Json.MAPPER.createObjectNode();
    count(answer);
    if (question.isMissedBy(answer, replica.island())) {
      TicketIssuer.Pending pending =
          Call.await(desk.issue(requester, question.name(), question.type(), question.confirm()));
      if (!pending.spent()) {
        call.json(202, AnswerJson.pending(body, pending.id(), pending.expectedAt()));
        return;
      }
      answer = answer(call, Call.awaitUntimed(views.read()).zones(), question);
      if (question.isMissedBy(answer, replica.island())) {
        throw TicketIssuer.stillMissing();
      }
    }
    call.json(answer.status() == Answer.Status.REFUSED ? 404 : 200, AnswerJson.fill(body, answer));
  }

  private void count(Answer answer) {
    Hits hits = usage.hits();
    if (answer.status() == Answer.Status.MISS) {
      hits.add(Hits.Held.MISSED, 1);
    } else if (answer.status() != Answer.Status.REFUSED) {
      hits.add(hits.of(answer.zones().stream().map(Answer.Source::zone).toList()), 1);
    }
  }

  private void ticket(Call call) throws IOException {
    call.requireNetwork();
    TicketReader.Collected collected = Call.await(counter.ticket(call.lastSegment()));
    ObjectNode body = Json.MAPPER.createObjectNode();
    TicketReader.Slip slip = collected.slips().getFirst();
    if (describe(call, body, slip, collected.zones()) != null) {
      throw new Refusal(
          Refusal.Reason.UNAVAILABLE,
          "this ticket is answered, but %s is not held just now; read it again later"
              .formatted(slip.question().name()));
    }
    call.json(slip.seq() == 0 ? 202 : 200, body);
  }

  private void inbox(Call call) throws IOException {
    call.requireNetwork();
    requester(call).requireOwnInbox(views.latest().voters().size(), Scopes::isOnSeveralLinks);
    Duration wait = wait(call.parameter("wait_s").orElse("0"));
    if (wait.isPositive()) {
      call.requireRoomToWait();
    }
    Page page = page(call, wait);
    if (page.blocker() != null) {
      Call.await(counter.awaitName(requester(call), page.blocker(), NAME_WAIT.toMillis()));
      page = page(call, Duration.ZERO);
    }
    TicketReader.Slip held = page.blocker();
    if (held != null) {
      throw new Refusal(
          Refusal.Reason.UNAVAILABLE,
          "answer %d needs %s, which is being fetched again; call again soon"
              .formatted(held.seq(), held.question().name()));
    }
    call.json(200, page.body());
  }

  /** It gives no records, or a reader from the start would have old names fetched again. */
  private void everyInbox(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    Duration wait = wait(call.parameter("wait_s").orElse("0"));
    if (wait.isPositive()) {
      call.requireRoomToWait();
    }
    TicketReader.IslandPage page =
        call.attend(
            wanted -> counter.everyInbox(place(call), wait.toMillis(), wanted),
            wait.plus(Call.PATIENCE));
    var _ = call.grant(); // the token may have been revoked during the wait
    ObjectNode body = Json.MAPPER.createObjectNode().put("epoch", page.epoch());
    ArrayNode answers = body.putArray("answers");
    for (TicketReader.Answered each : page.answers()) {
      answers
          .addObject()
          .put("seq", each.seq())
          .put("name", each.question().name().toString())
          .put("type", Rdata.typeName(each.question().type()));
    }
    call.json(200, body);
  }

  private static TicketReader.Place place(Call call) {
    return new TicketReader.Place(
        call.count("after"),
        call.parameter("epoch").isEmpty()
            ? OptionalLong.empty()
            : OptionalLong.of(call.count("epoch")));
  }

  /** The blocker is the ticket that the page would begin with, if that is held back. */
  private record Page(ObjectNode body, TicketReader.@Nullable Slip blocker) {}

  private Page page(Call call, Duration wait) {
    TicketReader.Place place = place(call);
    TicketReader.InboxPage collected =
        call.attend(
            wanted -> counter.inbox(requester(call), place, wait.toMillis(), wanted),
            wait.plus(Call.PATIENCE));
    // The lookup networks may have changed during the wait.
    call.requireNetwork();
    ObjectNode body = Json.MAPPER.createObjectNode();
    ArrayNode answers = body.putArray("answers");
    body.put("epoch", collected.epoch());
    if (collected.expiredThrough() > 0) {
      body.put("expired_through", collected.expiredThrough());
    }
    long bytes = Json.MAPPER.writeValueAsBytes(body).length;
    TicketReader.Slip held = null;
    InboxHolds.Page waits = holds.read(requester(call), replica.loop().nanos());
    // The loop goes on past a held entry, so that all the names which the page lacks are asked for.
    for (TicketReader.Slip slip : collected.slips()) {
      ObjectNode answer = Json.MAPPER.createObjectNode().put("seq", slip.seq());
      long charged = call.held();
      try {
        Expectation missing = describe(call, answer, slip, collected.zones());
        if (missing != null && waits.holds(slip.seq(), missing, replica.clock().now())) {
          held = held == null ? slip : held;
        }
        bytes += Json.MAPPER.writeValueAsBytes(answer).length + 1;
        if (bytes > MAX_PAGE_BYTES && (held != null || !answers.isEmpty())) {
          break;
        }
        if (held == null) {
          if (!answers.isEmpty()) {
            call.requireRoomToReply(bytes);
          }
          answers.add(answer);
          charged = call.held();
        }
      } catch (Refusal refusal) {
        if (refusal.reason() != Refusal.Reason.TOO_MANY || (held == null && answers.isEmpty())) {
          throw refusal;
        }
        break; // the page ends where the memory does
      } finally {
        call.release(call.held() - charged); // for an entry that is left out
      }
    }
    waits.finish(collected.slips().stream().mapToLong(TicketReader.Slip::seq));
    return new Page(body, answers.isEmpty() ? held : null);
  }

  /** Writes a ticket. If it is answered but its name is not held, returns when that will come. */
  private @Nullable Expectation describe(
      Call call, ObjectNode body, TicketReader.Slip slip, Zones zones) {
    Question question = slip.question();
    body.put("ticket", slip.id()).put("name", question.name().toString());
    body.put("type", Rdata.typeName(question.type()));
    if (slip.seq() == 0) {
      AnswerJson.pending(body, slip.id(), Call.await(counter.expectedAt(slip)));
      return null;
    }
    Answer answer = answer(call, zones, question);
    if (slip.homeless() && question.isMissedBy(answer, replica.island())) {
      AnswerJson.unfetchable(body, answer);
      return null;
    }
    if (answer.status() != Answer.Status.MISS) {
      AnswerJson.fill(body, answer);
      return null;
    }
    Expectation expected = Call.await(counter.expectedAt(slip));
    if (counter.isRefused(slip, answer)) {
      AnswerJson.unfetchable(body, answer);
      return null;
    }
    AnswerJson.incomplete(body, answer, expected);
    return slip.isAnsweredBy(answer) ? null : expected;
  }

  private Answer answer(Call call, Zones zones, Question question) {
    long[] room = {HeapBudget.PROCESS.bytesFor(Share.ANSWER)};
    return Lookup.answer(
        zones,
        question.name(),
        question.type(),
        replica.clock().now(),
        usage,
        bytes -> {
          long heap = HEAP_A_RECORD + HEAP_A_BYTE * bytes;
          room[0] -= heap;
          if (room[0] < 0) {
            throw new Refusal(
                Refusal.Reason.TOO_LARGE,
                "the answer is too large for this node's heap; read it by `zone export` or AXFR");
          }
          call.hold(heap);
        });
  }

  private static Requester requester(Call call) {
    String secret = call.header("Requester");
    if (secret != null && (secret.isBlank() || secret.length() > MAX_SECRET_CHARACTERS)) {
      throw Refusal.invalid(
          "the header Requester takes 1 to " + MAX_SECRET_CHARACTERS + " characters");
    }
    return new Requester(call.client(), secret);
  }

  /** Parses a type that can be looked up. */
  public static int type(String text) {
    int type = RecordText.type(text);
    if (type != Type.ANY && !Type.isRR(type)) {
      throw Refusal.invalid(
          Rdata.typeName(type) + " is not a type of record that can be looked up");
    }
    return type;
  }

  private static Duration wait(String seconds) {
    if (!seconds.matches("[0-9]+(\\.[0-9]*)?")) {
      throw Refusal.invalid("'wait_s' must be a number of seconds, not '" + seconds + "'");
    }
    return Duration.ofMillis(
        (long) Math.min(Double.parseDouble(seconds) * 1000, (double) MAX_WAIT.toMillis()));
  }
}
