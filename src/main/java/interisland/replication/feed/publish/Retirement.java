package interisland.replication.feed.publish;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.federation.Deed;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Title;
import interisland.origin.serial.OwnSerials;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.Unreported;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.state.Givers;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Keeps an island that gave a zone away from being removed while a subscriber may need its tail.
 *
 * <p>An authority asks each such <em>giver</em> as soon as it hears of the deed. The giver answers,
 * and answers again whenever that changes. So it can be switched off once its subscribers have
 * caught up, and be removed later.
 */
public record Retirement(Context context, Registry registry) {
  /** At the end of a log entry, sends the questions and the answers that are due. */
  @SuppressWarnings("ReferenceEquality") // comparing whole directories on every entry would be slow
  public void review() {
    Feed own = registry.takeOwn();
    Federation federation = registry.topology().federation;
    if (own.giversFoundIn != federation) {
      own.giversFoundIn = federation;
      SortedMap<String, List<Title>> givers = isAuthority() ? givers() : new TreeMap<>();
      own.givers.forgetAllBut(givers.keySet());
      givers.forEach(
          (giver, titles) -> {
            if (own.givers.ask(giver, sumOfDeeds(titles))) {
              ask(giver);
            }
          });
    }
    for (String authority : List.copyOf(own.givers.told().keySet())) {
      Control.Needed told = requireNonNull(own.givers.told().get(authority));
      if (!registry.topology().isIsland(authority)) {
        own.givers.forgetTold(authority);
      } else if (!told.equals(answer(told.deeds()))) {
        tell(authority, told.deeds());
      } else if (own.tails.all().isEmpty()) {
        own.givers.forgetTold(authority); // the next deed brings another question
      }
    }
  }

  /** Repeats the question, which a restore at either end may have lost. Only in a command. */
  public void askAgain(String giver) {
    if (registry.takeOwn().givers.asked(giver) != null && isQuiet(giver)) {
      ask(giver);
    }
  }

  private void ask(String giver) {
    long deeds = requireNonNull(registry.takeOwn().givers.asked(giver)).deeds();
    context.send(giver, new Control(giver, 0, new Control.AskNeeded(deeds)));
  }

  /** Answers an authority. Subscribers that lack nothing only say so when they are asked. */
  public void asked(String authority, Control.AskNeeded question) {
    Control.Needed told = registry.takeOwn().givers.told().get(authority);
    boolean repeated = told != null && told.deeds() == question.deeds();
    tell(authority, question.deeds());
    Partings partings = new Partings(context, registry);
    partings.ask(
        partings.kept().stream().filter(each -> each.id() == Control.Place.UNLISTED).toList(),
        key -> !repeated || isQuiet(Unreported.answerer(key)));
  }

  /** Whether all that was sent to an island has arrived, so that questions do not pile up. */
  private boolean isQuiet(String island) {
    return context.transport().unacknowledgedSince(island, Transport.Channel.CONTROL).isEmpty();
  }

  private void tell(String authority, long deeds) {
    Control.Needed answer = answer(deeds);
    registry.takeOwn().givers.noteTold(authority, answer);
    context.send(authority, new Control(context.island(), 0, answer));
  }

  /** The tail of a zone that has never left would go with the zone, and does not count. */
  private Control.Needed answer(long deeds) {
    for (var each : registry.takeOwn().tails.all().entrySet()) {
      Name apex = each.getKey();
      if (!each.getValue().withdrawn()
          && (each.getValue().taker() != null
              || !context.island().equals(registry.tenures.deeds().holder(apex)))) {
        Optional<String> island = others(each.getValue().islands().keySet(), "").findFirst();
        if (island.isPresent()) {
          return new Control.Needed(deeds, new Control.Lack(apex, island.get()));
        }
      }
    }
    return new Control.Needed(deeds, null);
  }

  /** The islands of the federation that answer for these keys, but for one. */
  private Stream<String> others(Collection<String> keys, String giver) {
    return keys.stream()
        .map(Unreported::answerer)
        .filter(island -> !island.equals(giver) && registry.topology().isIsland(island));
  }

  /** Refuses an island's removal unless no subscriber can need its tails. It changes nothing. */
  public void requireDispensable(String giver) {
    Givers.Asked asked = own().givers.asked(giver);
    Control.Needed answer = asked == null ? null : asked.answer();
    List<Title> titles = givers().getOrDefault(giver, List.of());
    if (answer != null && answer.lack() == null) {
      return;
    }
    for (Title title : titles) {
      Optional<Control.Lack> follower = follower(title, giver).or(() -> ownLack(title));
      if (follower.isPresent()) {
        throw refusal(giver, follower.get());
      }
    }
    for (Title title : titles) {
      if (asked != null && !knowsAllFollowers(title)) {
        throw answer == null
            ? silence(giver, title)
            : refusal(giver, requireNonNull(answer.lack()));
      }
    }
  }

  /** An island that has yet to take up a zone which has moved here, and has a past. */
  private Optional<Control.Lack> follower(Title title, String giver) {
    Feed own = own();
    Deed deed = requireNonNull(title.deed());
    return (deed.holder().equals(context.island()) ? own.followers.zones() : List.<Name>of())
        .stream()
            .filter(apex -> deed.equals(registry.topology().deeds().of(apex)))
            .filter(apex -> own.followers.first(apex) != 0)
            .flatMap(
                apex ->
                    others(own.followers.of(apex), giver).map(each -> new Control.Lack(apex, each)))
            .findFirst();
  }

  /** A replica here that has yet to reach the version which has moved here. */
  private Optional<Control.Lack> ownLack(Title title) {
    OwnSerials serials = new OwnSerials(context.replica(), context.ledger());
    return registry.tenures.awaited().keySet().stream()
        .filter(apex -> requireNonNull(title.deed()).equals(registry.topology().deeds().of(apex)))
        .flatMap(apex -> Stream.ofNullable(context.zone(apex)))
        .filter(zone -> zone.whole() && !zone.info().origin().equals(context.island()))
        .filter(zone -> zone.head().sequence() < serials.inheritedSequence(zone.apex()))
        .map(zone -> new Control.Lack(zone.apex(), context.island()))
        .findFirst();
  }

  /** Whether every zone under the suffix is ours, and so are the names of its followers. */
  private boolean knowsAllFollowers(Title title) {
    Name suffix = title.suffix();
    return requireNonNull(title.deed()).holder().equals(context.island())
        && !registry.tenures.awaitsPapers(suffix)
        && registry.topology().federation.titles().stream()
            .noneMatch(other -> !other.equals(title) && other.suffix().isWithin(suffix));
  }

  private static Refusal refusal(String giver, Control.Lack lack) {
    return new Refusal(
        Refusal.Reason.CONFLICT,
        ("%s has moved, but only %s has its earlier changes, and islands such as %s may lack some."
                + " Try again once they have been in reach, or let them skip those serials with --accept-loss")
            .formatted(lack.apex(), giver, lack.island()));
  }

  private static Refusal silence(String giver, Title title) {
    return new Refusal(
        Refusal.Reason.CONFLICT,
        ("%s has moved, and %s has yet to say whether subscribers need its earlier changes. Try again"
                + " once %2$s has been in reach, and runs 0.7 or later. If it is gone, give --accept-loss")
            .formatted(title.suffix(), giver));
  }

  /** The other islands that may have signed a suffix away, each with those suffixes. */
  private SortedMap<String, List<Title>> givers() {
    SortedMap<String, List<Title>> givers = new TreeMap<>();
    for (Title title : registry.topology().federation.titles()) {
      Deed deed = title.deed();
      if (deed != null && !deed.giver().equals(Deed.NOBODY)) {
        others(title.islands(), deed.holder())
            .filter(island -> !island.equals(context.island()))
            .forEach(island -> givers.computeIfAbsent(island, _ -> new ArrayList<>()).add(title));
      }
    }
    return givers;
  }

  private static long sumOfDeeds(List<Title> titles) {
    return titles.stream().mapToLong(title -> requireNonNull(title.deed()).since()).sum();
  }

  private boolean isAuthority() {
    Party self = registry.topology().federation.party(context.island());
    return self != null && self.authority();
  }

  private Feed own() {
    return requireNonNull(registry.peek(context.island()));
  }
}
