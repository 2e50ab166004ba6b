package interisland.dtn.link.routing;

import static java.util.Objects.requireNonNull;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.time.MissionClock;
import interisland.dtn.link.frame.Frame;
import interisland.federation.plan.Channel;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Plan;
import interisland.federation.plan.Routes;
import interisland.federation.plan.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Tests the links to each neighbour that has several, and takes those that have failed out of the
 * plan. All else in the link layer goes by the plan that is left. The link loop owns it.
 */
public final class LinkChoice {
  /** What sends the echoes. */
  public interface Outlet {
    /** Returns false if the contact's times or cap do not allow that now. */
    boolean send(Window window, Frame.Echo echo);

    /** Sends an answer by its link, on which the plan here has run out. */
    void answerUnplanned(String party, Frame.Echo answer);

    /** Whether the neighbour has an address there that needs no traffic to keep it open. */
    boolean isListed(Window window);
  }

  /** One link, with its contacts in both directions. */
  private record Named(String party, String via, Plan plan, LinkTrial trial) {
    String key() {
      return Channel.key(party, via);
    }
  }

  /** Allows for a follower that passes an echo on to its leader, and for the leader's own pace. */
  private static final long ANSWER_REAL_MS = 500;

  private final MissionClock clock;
  private final Alarms alarms;
  private final Outlet outlet;
  private final SortedMap<String, SortedMap<String, Named>> byParty = new TreeMap<>();

  /** The answers that have yet to leave, by their links' keys. */
  private final SortedMap<String, Frame.Echo> owed = new TreeMap<>();

  /** The links that have had an answer since time last passed, which bounds what a replay costs. */
  private final Set<String> answered = new HashSet<>();

  private Topology planned;
  private Set<String> leftOut = Set.of();
  private Set<String> alarmed = Set.of();

  public LinkChoice(Topology planned, MissionClock clock, Alarms alarms, Outlet outlet) {
    this.planned = planned;
    this.clock = clock;
    this.alarms = alarms;
    this.outlet = outlet;
    use(planned);
  }

  public void use(Topology next) {
    planned = next;
    Map<String, List<Contact>> contacts = new HashMap<>();
    for (Contact contact : next.federation().contacts()) {
      keyOf(contact)
          .ifPresent(key -> contacts.computeIfAbsent(key, _ -> new ArrayList<>()).add(contact));
    }
    Map<String, LinkTrial> trials = new HashMap<>();
    byParty
        .values()
        .forEach(its -> its.values().forEach(link -> trials.put(link.key(), link.trial)));
    byParty.clear();
    contacts.forEach(
        (key, its) -> {
          var link =
              new Named(
                  Channel.partyOf(key),
                  its.getFirst().via(),
                  new Plan(its),
                  trials.getOrDefault(key, new LinkTrial()));
          byParty.computeIfAbsent(link.party, _ -> new TreeMap<>()).put(link.via, link);
        });
    byParty.keySet().removeIf(party -> !next.knows(party));
    leftOut = avoidable(clock.now());
  }

  /** A node that stops leading no longer knows. */
  public void forget() {
    byParty.clear();
    owed.clear();
    use(planned);
    raiseAlarms();
  }

  private Optional<String> keyOf(Contact contact) {
    String self = planned.self();
    return contact.via().isEmpty() || !(contact.from().equals(self) || contact.to().equals(self))
        ? Optional.empty()
        : Optional.of(
            Channel.key(
                contact.from().equals(self) ? contact.to() : contact.from(), contact.via()));
  }

  /** The plan without the links that are to be avoided. */
  public Topology usable() {
    return leftOut.isEmpty()
        ? planned
        : new Topology(
            planned.federation(),
            new Routes(
                planned.federation().contacts().stream()
                    .filter(contact -> keyOf(contact).filter(leftOut::contains).isEmpty())
                    .toList()),
            planned.keyring());
  }

  public boolean avoidsAny() {
    return !leftOut.isEmpty();
  }

  public boolean avoids(String party, String via) {
    return leftOut.contains(Channel.key(party, via));
  }

  public boolean knows(String party, String via) {
    return byParty.containsKey(party) && links(party).containsKey(via);
  }

  /** The names of the links to a party, whether or not they have a contact left. */
  public List<String> linksTo(String party) {
    return List.copyOf(links(party).keySet());
  }

  private Map<String, Named> links(String party) {
    return byParty.getOrDefault(party, new TreeMap<>());
  }

  public void heard(String party, Frame.Echo echo) {
    Named link = links(party).get(echo.via());
    if (link != null && echo.answer()) {
      link.trial.answered(echo.sentAt());
    } else if (link != null) {
      owed.put(link.key(), new Frame.Echo(echo.via(), echo.sentAt(), true));
      sendAnswers(clock.now()); // the sender has counted on the contact being open only now
    }
  }

  /** Sends what is due. Returns whether the {@link #usable} plan has changed. */
  public boolean passTime(long now) {
    if (byParty.isEmpty() && alarmed.isEmpty()) {
      return false;
    }
    answered.clear();
    sendAnswers(now);
    byParty.values().stream().filter(its -> its.size() > 1).forEach(its -> test(its, now));
    raiseAlarms();
    Set<String> before = leftOut;
    leftOut = avoidable(now);
    return !leftOut.equals(before);
  }

  private void sendAnswers(long now) {
    for (var each : List.copyOf(owed.keySet())) {
      if (!answered.contains(each)) {
        Frame.Echo answer = requireNonNull(owed.get(each));
        Named link = links(Channel.partyOf(each)).get(answer.via());
        if (link == null || answer(link, answer, now)) {
          owed.remove(each);
          answered.add(each);
        }
      }
    }
  }

  /** Returns false if the answer must wait. */
  private boolean answer(Named link, Frame.Echo answer, long now) {
    // The neighbour may have a newer plan, and must find a link that works to send it by.
    if (!hasContactLeft(link, now)) {
      outlet.answerUnplanned(link.party, answer);
    }
    return wayOut(link, now).map(way -> outlet.send(way, answer)).orElse(true);
  }

  private boolean hasContactLeft(Named link, long now) {
    return link.plan.currentOrNext(planned.self(), link.party, now).isPresent();
  }

  private Optional<Window> wayOut(Named link, long now) {
    return link.plan.current(planned.self(), link.party, now);
  }

  private void test(Map<String, Named> links, long now) {
    SortedMap<Window, Named> open = new TreeMap<>(Window.PREFERENCE.thenComparing(Window::link));
    for (Named link : links.values()) {
      wayOut(link, now)
          .filter(
              out ->
                  link.plan.current(link.party, planned.self(), now + out.delayAt(now)).isPresent())
          .ifPresent(out -> open.put(out, link));
    }
    boolean needed = true;
    for (var each : open.entrySet()) {
      LinkTrial trial = each.getValue().trial;
      boolean worked = !trial.hasFailed();
      if ((needed || outlet.isListed(each.getKey()))
          && trial.isDue(each.getKey(), needed, clock.during(ANSWER_REAL_MS), now)
          && outlet.send(each.getKey(), new Frame.Echo(each.getValue().via, now, false))) {
        trial.sent(now);
      }
      if (worked && trial.hasFailed()) {
        open.values().stream()
            .filter(other -> !other.equals(each.getValue()))
            .forEach(other -> other.trial.hurry(now));
      }
      needed &= trial.hasFailed();
    }
  }

  /** A failed link stays in the plan if no other could take its place. */
  private Set<String> avoidable(long now) {
    Set<String> keys = new TreeSet<>();
    for (Map<String, Named> links : byParty.values()) {
      if (links.values().stream()
          .anyMatch(link -> !link.trial.hasFailed() && hasContactLeft(link, now))) {
        links.values().stream()
            .filter(link -> link.trial.hasFailed())
            .forEach(link -> keys.add(link.key()));
      }
    }
    return keys;
  }

  private void raiseAlarms() {
    Set<String> failed = new TreeSet<>();
    byParty.values().stream()
        .flatMap(links -> links.values().stream())
        .filter(link -> link.trial.hasFailed())
        .forEach(link -> failed.add(link.key()));
    for (String key : failed) {
      if (!alarmed.contains(key)) {
        alarms.raise(
            AlarmKind.LINK_DOWN,
            key,
            "nothing is answered on this link, so another is used if one works");
      }
    }
    alarmed.stream()
        .filter(key -> !failed.contains(key))
        .forEach(key -> alarms.clear(AlarmKind.LINK_DOWN, key));
    alarmed = failed;
  }
}
