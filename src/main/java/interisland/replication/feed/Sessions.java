package interisland.replication.feed;

import interisland.dtn.stream.Transport;
import interisland.origin.serial.Leaps;
import interisland.replication.feed.model.Carryover;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedEvent;
import interisland.replication.feed.model.FeedEvents;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.move.LongPapers;
import interisland.replication.feed.move.MissingPapers;
import interisland.replication.feed.publish.HubQuestions;
import interisland.replication.feed.publish.Partings;
import interisland.replication.feed.publish.Retirement;
import interisland.replication.feed.registry.Branches;
import interisland.replication.feed.registry.EndedSessions;
import interisland.replication.feed.registry.LastApplied;
import interisland.replication.feed.registry.LostHides;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.Replicas;
import interisland.replication.feed.registry.SealedHides;
import interisland.replication.feed.registry.Serving;
import interisland.replication.feed.registry.StandIns;
import interisland.replication.feed.state.Strand;
import interisland.replication.feed.subscribe.Doubts;
import interisland.replication.feed.subscribe.FetchedHeads;
import interisland.replication.feed.subscribe.ForgottenZones;
import interisland.replication.feed.subscribe.Handover;
import interisland.replication.feed.subscribe.Inbox;
import interisland.replication.feed.subscribe.ShortLeaps;
import interisland.replication.feed.subscribe.TailReceiver;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.SessionStream;
import interisland.replication.feed.wire.SignedHeartbeat;
import interisland.replication.feed.wire.TailPart;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the transport's messages to the sessions that they belong to, while a command is applied.
 */
final class Sessions implements Transport.Reader {
  private static final Logger LOG = LoggerFactory.getLogger(Sessions.class);

  private final Context context;
  private final Supplier<Registry> registry;
  private final Serving serving;
  private final Replicas replicas;
  private final Branches branches;
  private final Inbox inbox;
  private final Handover handover;
  private final Hearing hearing;
  private final FeedEvents events;

  Sessions(
      Context context,
      Supplier<Registry> registry,
      Serving serving,
      Replicas replicas,
      Branches branches,
      Inbox inbox,
      Handover handover,
      Hearing hearing,
      FeedEvents events) {
    this.context = context;
    this.registry = registry;
    this.serving = serving;
    this.replicas = replicas;
    this.branches = branches;
    this.inbox = inbox;
    this.handover = handover;
    this.hearing = hearing;
    this.events = events;
  }

  Transport.Reader reader(SessionStream lane) {
    return new Transport.Reader() {
      @Override
      public void read(String from, byte[] message) {
        Sessions.this.read(from, lane, message);
      }

      @Override
      public void discarded(String from) {
        rejectAll(from);
      }
    };
  }

  /**
   * Ends all sessions with an island, in both roles, as its discarded message may belong to any.
   */
  @Override
  public void discarded(String from) {
    hearing.askAgain(from);
    registry.get().tenures.askAgainForPapers(from);
    rejectAll(from);
    for (Feed feed : registry.get().takeAll()) {
      FeedSubscriber subscriber = feed.subscribers.get(from);
      if (subscriber != null && !subscriber.state.suspended) {
        subscriber.state.suspended = true;
        sendUnknown(from, feed.origin, subscriber.state.session);
      }
    }
  }

  private void rejectAll(String from) {
    for (Feed feed : registry.get().takeAll()) {
      if (feed.session.isOpen() && feed.session.isWith(from)) {
        Inbox.reject(feed, "it could not be read");
      }
    }
  }

  private void read(String from, SessionStream lane, byte[] message) {
    FeedEnvelope envelope = FeedEnvelope.decode(message);
    if (envelope.session() == TailPart.NO_SESSION) {
      tails().read(from, envelope);
      return;
    }
    Feed feed = followed(from, envelope.origin(), envelope.session());
    if (feed == null) {
      return;
    }
    feed.session.heard(context.replica().time());
    if (lane == SessionStream.QUICK && !feed.lanes.extendTrail(envelope)) {
      feed.endSession(); // the next opening compares the histories
    } else if (envelope.pulse()) {
      inbox.pulse(feed, envelope);
    } else {
      inbox.receive(feed, lane, envelope, message);
    }
  }

  @Override
  public void read(String from, byte[] message) {
    Control control = Control.decode(message);
    String origin = control.origin();
    if (!registry.get().topology().isIsland(origin)) {
      return;
    }
    switch (control.body()) {
      case Control.Open open -> {
        context.spendOnZones(open.positions().size());
        if (origin.equals(context.island())
            && open.epoch() != SignedHeartbeat.NO_EPOCH
            && open.epoch() != context.replica().epoch()) {
          knewEarlierEpoch(from);
        }
        if (origin.equals(context.island())) {
          lostHides().opened(from, open.epoch());
        }
        if (!origin.equals(from)) {
          serving.open(registry.get().follow(origin), from, control.session(), open);
          registry.get().changed(origin);
        }
      }
      case Control.Widen widen ->
          withSubscriber(
              from,
              control,
              (feed, subscriber) -> {
                serving.choose(feed, subscriber, widen.patterns());
                registry.get().changed(origin);
              });
      case Control.Acknowledge acknowledge ->
          withSubscriber(
              from,
              control,
              (feed, subscriber) -> serving.acknowledge(feed, subscriber, acknowledge));
      case Control.Compare question -> {
        Feed feed = registry.get().take(origin);
        if (feed != null) {
          new FetchedHeads(context, replicas).compare(feed, from, control.session(), question);
        }
      }
      case Control.Diverged answer -> {
        Feed feed = registry.get().take(origin);
        if (feed != null) {
          new FetchedHeads(context, replicas).diverged(feed, from, answer);
        }
      }
      case Control.Compared answer -> {
        Feed feed = registry.get().take(origin);
        if (feed != null) {
          new FetchedHeads(context, replicas).compared(feed, from, answer);
        }
      }
      case Control.Steer steer ->
          withSubscriber(
              from, control, (feed, subscriber) -> serving.steer(feed, subscriber, steer));
      case Control.Await await ->
          withSubscriber(
              from,
              control,
              (_, subscriber) -> {
                if (await.messages() > subscriber.state.messagesSent[await.lane().index]) {
                  sendUnknown(from, origin, control.session());
                }
              });
      case Control.Close close when close.keepHistory() && StandIns.isNotice(control.session()) ->
          stoodIn(from, origin, control.session());
      case Control.Close close -> close(from, control, close.keepHistory());
      case Control.Other _ -> {}
      case Control.Ask _ -> withSubscriber(from, control, handover::asked);
      case Control.Kept _ -> {
        Feed feed = followed(from, origin, control.session());
        if (feed != null) {
          handover.answered(feed);
        }
      }
      case Control.GoRound _ -> {
        Feed feed = followed(from, origin, control.session());
        if (feed != null) {
          feed.abandonSession();
        }
      }
      case Control.Forked forked -> {
        Feed feed = followed(from, origin, control.session());
        if (feed != null) {
          branches.forked(feed, forked.ids());
        }
      }
      case Control.CarriedHeads carried -> {
        Feed feed = followed(from, origin, control.session());
        if (feed != null) {
          Carryover.hear(feed, carried);
        }
      }
      case Control.Forgotten asked -> forgotten().answer(from, asked.apexes());
      case Control.Withdrawn hidden -> forgotten().withdraw(from, hidden.apexes());
      case Control.Hid hid -> lostHides().note(from, hid);
      case Control.Dropped question -> lostHides().answer(from, question);
      case Control.SawHidden report -> hearing.hear(from, () -> lostHides().hear(from, report));
      case Control.KeepSealed keep -> sealedHides().keep(from, keep.sealed());
      case Control.KeptSealed kept ->
          hearing.hear(from, () -> sealedHides().hear(from, kept.sealed()));
      case Control.Doubted question -> doubts().answer(from, question);
      case Control.Judged answer -> doubts().hear(from, answer);
      case Control.AskTails question -> new Partings(context, registry.get()).asked(from, question);
      case Control.Keeping kept -> tails().answer(from, kept);
      case Control.Unneeded answer -> new Partings(context, registry.get()).unneeded(from, answer);
      case Control.AskServed question ->
          new HubQuestions(context, registry.get()).answer(from, question);
      case Control.Served answer -> new HubQuestions(context, registry.get()).hear(from, answer);
      case Control.AskNeeded question ->
          new Retirement(context, registry.get()).asked(from, question);
      case Control.Needed answer -> registry.get().takeOwn().givers.hear(from, answer);
      case Control.Received receipt -> registry.get().moves.received(from, receipt);
      case Control.PapersPart part ->
          new LongPapers(context, registry.get().tenures).hear(from, part);
      case Control.AskPapers question ->
          new MissingPapers(context, registry.get()).answer(from, question);
      case Control.NoPapers answer -> new MissingPapers(context, registry.get()).hear(from, answer);
      case Control.Dismissed _ -> new LastApplied(context, registry.get()).dismissed(origin);
      case Control.HandedOn(var strands) ->
          strands.forEach(
              each ->
                  registry
                      .get()
                      .takeOwn()
                      .tails
                      .goOnIn(each.apex(), new Strand(each.began(), each.reached())));
      case Control.Shown shown -> ShortLeaps.hear(context, registry.get(), from, shown);
      case Control.Unknown _ when control.session() == hearing.question() -> hearing.answered(from);
      case Control.Unknown _ when control.session() == EndedSessions.ALL ->
          registry.get().takeAll().stream()
              .filter(feed -> feed.session.isWith(from))
              .forEach(Feed::endSession);
      case Control.Unknown _ -> {
        Feed feed = followed(from, origin, control.session());
        if (feed != null) {
          feed.endSession();
        }
      }
    }
  }

  @Override
  public void restarted(String island) {
    sealedHides().giveBack(island);
    registry.get().tenures.askAgainForPapers(island);
    hearing.askAgain(island);
    for (Feed feed : registry.get().takeAll()) {
      if (feed.session.isWith(island)) {
        feed.endSession();
      }
      if (island.equals(feed.origin)) {
        lostHides().report(feed);
        feed.inquiries.resetForgotten();
      }
      // The subscriber's place and history stay until its next session replaces this one.
      FeedSubscriber subscriber = feed.subscribers.get(island);
      if (subscriber != null) {
        subscriber.state.suspended = true;
        serving.standIns.lost(feed, subscriber);
        if (subscriber.isStandIn() || subscriber.state.notice != 0) {
          serving.standIns.announce(feed, subscriber);
        }
        registry.get().changed(feed.origin);
      }
    }
  }

  /** See {@link Feeds#endSessions}. */
  void endAll() {
    registry.get().settings.witnessesAsked.clear();
    for (Feed feed : registry.get().takeAll()) {
      if (!feed.own) {
        feed.endSession();
        feed.inquiries.resetForgotten();
      }
      if (feed.offer.epoch() > feed.epoch()) {
        ShortLeaps.tell(context, feed.origin, feed.offer.epoch());
      }
      for (FeedSubscriber subscriber : feed.subscribers.values()) {
        subscriber.state.suspended = true;
        // The subscriber's close may be among the lost messages. This notice draws another.
        serving.standIns.announce(feed, subscriber);
      }
      registry.get().changed(feed.origin);
    }
  }

  /**
   * An island that was formed as a new one has run before, and has shown serials that it forgot.
   */
  @Override
  public void knewEarlierEpoch(String island) {
    Registry.Settings settings = registry.get().settings;
    if (settings.firstLife) {
      settings.firstLife = false;
      LOG.warn("{} knew this island before it was formed, so its own zones are held back", island);
      new Leaps(context.replica(), context.ledger()).formedAgain();
      context.suffixes().pause();
      new LastApplied(context, registry.get()).waiveAll(_ -> true);
      registry.get().tenures.rebuilt(Leaps.REBUILT);
      context.directory().restored();
      settings.restoredAt = context.replica().time();
      registry.get().takeAll().stream().filter(feed -> !feed.own).forEach(replicas::awaitOrigin);
      events.tell(new FeedEvent.FormedAgain());
    }
  }

  private SealedHides sealedHides() {
    return new SealedHides(context, registry.get());
  }

  private LostHides lostHides() {
    return new LostHides(context, registry.get());
  }

  private TailReceiver tails() {
    return new TailReceiver(context, registry.get(), replicas);
  }

  private Doubts doubts() {
    return new Doubts(context, registry.get(), replicas);
  }

  private ForgottenZones forgotten() {
    return new ForgottenZones(context, registry.get(), replicas);
  }

  private void stoodIn(String from, String origin, long notice) {
    Feed feed = registry.get().take(origin);
    if (feed == null || feed.own) {
      context.send(from, new Control(origin, notice, new Control.Close(false)));
    } else if (!feed.session.isWith(from)) {
      feed.formerSessions.stoodIn(from, notice);
    }
  }

  private void close(String from, Control control, boolean keepHistory) {
    Feed feed = registry.get().take(control.origin());
    FeedSubscriber subscriber = feed == null ? null : feed.subscribers.get(from);
    if (feed == null || subscriber == null) {
      return;
    }
    FeedSubscriber.State state = subscriber.state;
    if (state.notice != 0 && state.notice != control.session()) {
      if (!keepHistory && !StandIns.isNotice(control.session())) {
        serving.standIns.announce(feed, subscriber); // an island ignores a notice from its upstream
      }
    } else if (state.session == control.session()
        || (state.suspended && StandIns.isNotice(control.session()))) {
      state.suspended = true;
      if (!keepHistory) {
        if (!feed.own && !subscriber.isStandIn()) {
          feed.wanted.noteDeparted(from, state.patterns);
        }
        feed.dropSubscriber(from);
      }
      registry.get().changed(feed.origin);
    }
  }

  void disown() {
    List<Registry.Orphan> orphans = registry.get().settings.orphans;
    for (Registry.Orphan orphan : orphans) {
      if (registry.get().topology().isIsland(orphan.island())) {
        sendUnknown(orphan.island(), orphan.origin(), orphan.session());
      }
    }
    orphans.clear();
  }

  private @Nullable Feed followed(String from, String origin, long session) {
    Feed feed = registry.get().take(origin);
    return feed != null
            && feed.session.isOpen()
            && feed.session.number() == session
            && feed.session.isWith(from)
        ? feed
        : null;
  }

  private void withSubscriber(
      String from, Control control, BiConsumer<Feed, FeedSubscriber> action) {
    Feed feed = registry.get().take(control.origin());
    FeedSubscriber subscriber = feed == null ? null : feed.subscribers.get(from);
    if (feed != null
        && subscriber != null
        && subscriber.state.session == control.session()
        && !subscriber.state.suspended) {
      subscriber.state.heardAt = context.replica().time();
      action.accept(feed, subscriber);
    } else {
      sendUnknown(from, control.origin(), control.session());
    }
  }

  private void sendUnknown(String island, String origin, long session) {
    context.send(island, new Control(origin, session, new Control.Unknown()));
  }
}
