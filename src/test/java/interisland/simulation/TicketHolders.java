package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.ticket.Question;
import interisland.ticket.Requester;
import interisland.ticket.TicketReader;
import interisland.ticket.Tickets;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Keeps every ticket that one island has shown, and reads the inboxes (P6). */
final class TicketHolders {
  static final List<Requester> REQUESTERS =
      List.of(
          new Requester(InetAddress.ofLiteral("10.0.0.1"), null),
          new Requester(InetAddress.ofLiteral("10.0.0.2"), null),
          new Requester(InetAddress.ofLiteral("10.0.0.2"), "a secret"));

  private static final Requester SHARED = REQUESTERS.getFirst();
  private static final int SECOND_READERS_PAUSE = 3;
  private static final long SMALL_DISK_BYTES = 900 << 20;

  private record Asked(Requester requester, Question question) {}

  private record Place(Requester requester, long seq) {}

  private record Held(Asked asked, long since) {}

  /** Runs as soon as a ticket has been shown. */
  Runnable shown = () -> {};

  /** Whether a name that was held may have gone, which leaves its tickets nothing to show. */
  BooleanSupplier namesMayGo = () -> false;

  private final Site site;
  private final Answers answers;
  private final Referee referee;
  private final Map<String, Held> issued = new HashMap<>();
  private final List<String> ids = new ArrayList<>();
  private final Map<Asked, String> latest = new HashMap<>();
  private final Map<Place, String> inboxes = new HashMap<>();
  private final Map<String, Place> places = new HashMap<>();
  private final Map<Requester, Long> readTo = new HashMap<>();

  /** Tickets whose holder has not yet had both the inbox entry and the records. */
  private final Set<String> waiting = new LinkedHashSet<>();

  /** Tickets whose holder has had the records. */
  private final Set<String> fulfilled = new LinkedHashSet<>();

  /** Tickets that their holder has found in its inbox. */
  private final Set<String> delivered = new HashSet<>();

  /** Readers that have had no reply since a restore. Only they go back, and only once. */
  private final Set<Requester> unaware = new HashSet<>();

  /** It calls seldom. The first reader of its inbox must send back the epoch too. */
  private final SecondReader second;

  private OptionalLong sharedEpoch = OptionalLong.empty();

  private int restores;
  private int inboxReads;

  TicketHolders(Site site, Answers answers, Referee referee) {
    this.site = site;
    this.answers = answers;
    this.referee = referee;
    second = new SecondReader(SHARED, referee);
  }

  int count() {
    return issued.size();
  }

  /** Leaves one gateway room for its work, but not for old answers. */
  void shrinkADisk() {
    site.machines().getLast().disk.setFreeBytes(SMALL_DISK_BYTES);
    site.lackedRoom = true;
  }

  /** The tickets that the island must know. */
  Set<String> kept() {
    return Set.copyOf(ids);
  }

  /**
   * A restore loses the tickets that its backup lacks, but must give no ID to another question.
   * Readers know nothing of it, and call with their last number.
   */
  void restored(Set<String> inBackup) {
    ids.retainAll(inBackup);
    waiting.retainAll(inBackup);
    fulfilled.clear();
    Stream.of(latest, inboxes, places).forEach(Map::clear);
    unaware.addAll(REQUESTERS);
    restores++;
  }

  /** A ticket that has been shown with its answer, and that the island could not show now. */
  Optional<String> anyReopened(Machine machine) {
    Zones zones = machine.gateway().island().state().view().zones();
    return fulfilled.stream()
        .filter(id -> site.world.now() - requireNonNull(issued.get(id)).since < World.DAY * 20)
        .filter(
            id ->
                Hosts.lookUp(machine, zones, requireNonNull(issued.get(id)).asked.question).status()
                    == Answer.Status.MISS)
        .findFirst()
        .map(id -> id + " for " + issued.get(id));
  }

  Optional<String> anyWaiting() {
    return waiting.stream()
        .findFirst()
        .map(id -> id + " for " + issued.get(id) + " at " + places.get(id));
  }

  void issued(Requester requester, Question question, String id) {
    Asked asked = new Asked(requester, question);
    Held known = issued.putIfAbsent(id, new Held(asked, site.world.now()));
    if (known != null) {
      require(
          known.asked.equals(asked), () -> id + " was given for both " + known + " and " + asked);
      return;
    }
    ids.add(id);
    waiting.add(id);
    String earlier = latest.put(asked, id);
    if (earlier != null && !places.containsKey(earlier)) {
      site.leader().ifPresent(leader -> requireOneAnswered(leader, earlier, id));
    }
    shown.run();
  }

  /** Replies may cross, so either ticket may be the older. */
  private void requireOneAnswered(Machine machine, String one, String other) {
    TicketReader counter = machine.gateway().counter();
    referee.expect(
        machine,
        counter
            .ticket(one)
            .thenCombine(
                counter.ticket(other),
                (a, b) -> a.slips().getFirst().seq() != 0 || b.slips().getFirst().seq() != 0),
        answered ->
            require(
                answered,
                () -> one + " and " + other + " are both pending for " + issued.get(one)));
  }

  void fetchAny(Machine machine) {
    if (!ids.isEmpty()) {
      fetch(machine, ids.get(ids.size() - 1 - site.world.random.nextInt(Math.min(ids.size(), 30))));
    }
  }

  /** Reads every inbox, and fetches what was answered but could not yet be shown. */
  void collect(Machine machine) {
    REQUESTERS.forEach(requester -> readInbox(machine, requester));
    waiting.stream().filter(this::isAnswered).toList().forEach(id -> fetch(machine, id));
  }

  private boolean isAnswered(String id) {
    return places.containsKey(id) || delivered.contains(id);
  }

  private void fetch(Machine machine, String id) {
    Answers.Before before = answers.begin();
    Held held = requireNonNull(issued.get(id));
    boolean wasAnswered = places.containsKey(id);
    referee.expect(
        machine,
        machine.gateway().counter().ticket(id),
        collected -> {
          TicketReader.Slip slip = collected.slips().getFirst();
          require(slip.seq() > 0 || !wasAnswered, () -> id + " is pending again on " + machine);
          take(machine, before, held.asked.requester, slip, collected.zones());
        },
        refusal -> {
          if (refusal.reason() == Refusal.Reason.NOT_FOUND) {
            require(
                isAnswered(id)
                    && site.lackedRoom
                    && site.world.now() - held.since > Tickets.KEEP_ANSWERED_MS - World.DAY,
                () -> machine + " has lost " + id + " for " + held);
            waiting.remove(id);
          }
        });
  }

  void readInbox(Machine machine, Requester requester) {
    Answers.Before before = answers.begin();
    long known = readTo.getOrDefault(requester, 0L);
    long after =
        restores == 0 && site.world.now() - World.START < Tickets.KEEP_ANSWERED_MS / 2
            ? Math.max(0, known - site.world.random.nextInt(3))
            : known;
    long waitMs = site.world.random.nextInt(4) == 0 ? 300 : 0;
    boolean shared = requester.equals(SHARED);
    var place = new TicketReader.Place(after, shared ? sharedEpoch : OptionalLong.empty());
    referee.expect(
        machine,
        machine.gateway().counter().inbox(requester, place, waitMs, () -> true),
        collected -> {
          long seq = after;
          for (TicketReader.Slip slip : collected.slips()) {
            require(
                slip.seq() == seq + 1,
                () -> "the inbox on " + machine + " has a gap before " + slip);
            seq = slip.seq();
            delivered.add(slip.id());
            take(machine, before, requester, slip, collected.zones());
          }
          require(seq >= known, () -> "the inbox on " + machine + " has shrunk below " + known);
          if (shared && seq >= readTo.getOrDefault(requester, 0L)) {
            sharedEpoch = OptionalLong.of(collected.epoch());
          }
          readTo.merge(requester, seq, Math::max);
          unaware.remove(requester);
        },
        refusal -> {
          require(
              refusal.reason() != Refusal.Reason.CONFLICT || restores > 0,
              () -> machine + " sent a reader back with no restore");
          if (refusal.reason() == Refusal.Reason.CONFLICT && unaware.remove(requester)) {
            readTo.put(requester, requireNonNull(refusal.figures().get("after")));
            if (shared) {
              sharedEpoch = OptionalLong.of(requireNonNull(refusal.figures().get("epoch")));
            }
          }
        });
    if (shared && ++inboxReads % SECOND_READERS_PAUSE == 0) {
      second.read(machine);
    }
  }

  private void take(
      Machine machine,
      Answers.Before before,
      Requester requester,
      TicketReader.Slip slip,
      Zones zones) {
    Held held = issued.get(slip.id());
    require(
        held == null || held.asked.equals(new Asked(requester, slip.question())),
        () -> slip + " came to " + requester + ", but is " + held);
    // One that is unnumbered stays waiting until its inbox gives it a place.
    if (slip.seq() == 0 || slip.seq() == TicketReader.Slip.UNNUMBERED) {
      return;
    }
    Place place = new Place(requester, slip.seq());
    require(
        places.computeIfAbsent(slip.id(), _ -> place).equals(place),
        () -> slip + " was answered before, as " + places.get(slip.id()));
    require(
        inboxes.computeIfAbsent(place, _ -> slip.id()).equals(slip.id()),
        () -> slip + " took the place of " + inboxes.get(place));
    Answer answer = Hosts.lookUp(machine, zones, slip.question());
    answers.judge(machine, before, slip.question(), Reply.of(answer));
    boolean missing = answer.status() == Answer.Status.MISS;
    if (missing && !slip.homeless()) {
      referee.expect(machine, machine.gateway().counter().expectedAt(slip), _ -> {});
    } else if (delivered.contains(slip.id())) {
      waiting.remove(slip.id());
    }
    // A full copy that is older than the replies before it is withheld, to keep P2.
    Zone home = zones.enclosing(slip.question().name());
    require(
        slip.isAnsweredBy(answer)
            || (home != null && home.info().withheld())
            || !fulfilled.contains(slip.id())
            || namesMayGo.getAsBoolean(),
        () -> slip + " was answered, and is pending again on " + machine);
    if (!missing && held != null) {
      fulfilled.add(slip.id());
    }
  }

  private void require(boolean holds, Supplier<String> otherwise) {
    referee.require(holds, Invariant.P6_TICKET_ANSWERED_ONCE, otherwise);
  }
}
