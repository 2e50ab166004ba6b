package interisland.replication.feed;

import interisland.base.codec.Sha256;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.origin.zones.Endings;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.HidingNote;
import interisland.zone.Zone;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Follows up changes to the hidden patterns, and keeps them through a restore. From format 4, every
 * island that follows our feed holds our latest {@link HidingNote} of each epoch, and sends them
 * back when it hears that we were restored. Until the first of them is heard, no own zone leaves
 * the island. It runs only while a command is applied.
 */
final class Hiding {
  /**
   * Zones that move here take patterns only up to this many, so that the operator has some left.
   */
  private static final int PATTERNS_FOR_MOVES = Choice.MAX_PATTERNS - 100;

  private final Context context;
  private final Supplier<Registry> registry;
  private final Publisher publisher;
  private final Supplier<byte[]> secret;
  private final Consumer<Name> changed;

  /**
   * @param secret one that all the island's backups have
   * @param changed hears of each own zone that is hidden or published, or no longer held back
   */
  Hiding(
      Context context,
      Supplier<Registry> registry,
      Publisher publisher,
      Supplier<byte[]> secret,
      Consumer<Name> changed) {
    this.context = context;
    this.registry = registry;
    this.publisher = publisher;
    this.secret = secret;
    this.changed = changed;
  }

  /** Follows up a change to the hidden patterns, and says whether there was one. */
  boolean announce(List<ZonePattern> before) {
    Feed own = registry.get().own();
    Choice old = new Choice(before);
    for (Zone zone : context.editor().snapshot().all()) {
      Name apex = zone.apex();
      if (zone.info().origin().equals(context.island()) && differs(old, apex)) {
        follow(apex);
      }
    }
    registry.get().vetting.settle().forEach(this::follow);
    publisher.finishEntry(own);
    boolean differs = !before.equals(registry.get().settings.hidden);
    if (differs) {
      note(before);
      announceAbsent(old);
    }
    return differs;
  }

  private boolean differs(Choice old, Name apex) {
    return old.matches(apex) != registry.get().isHidden(apex)
        && !registry.get().settings.hiddenBeyond.contains(apex);
  }

  /** What other islands may know of a zone has changed. */
  private void follow(Name apex) {
    publisher.replaced(registry.get().own(), apex);
    changed.accept(apex);
  }

  /** A zone that is not here is hidden too, as a resolver may still know its names. */
  private void announceAbsent(Choice old) {
    List<ZonePattern> after = registry.get().settings.hidden;
    Stream<Name> named =
        Stream.concat(old.patterns().stream(), after.stream())
            .filter(each -> old.patterns().contains(each) != after.contains(each))
            .map(ZonePattern::name)
            .filter(apex -> !apex.isWildcard());
    Stream<Name> removed =
        new Endings(context.replica(), context.ledger())
            .removed().stream().filter(apex -> differs(old, apex));
    Stream.concat(named, removed)
        .distinct()
        .filter(apex -> context.editor().snapshot().get(apex) == null)
        .forEach(changed);
  }

  /** Writes a new note, and remembers what has been published, so that no older note hides it. */
  void note(List<ZonePattern> before) {
    Registry.Settings settings = registry.get().settings;
    Feed.State state = registry.get().own().state;
    long time = Math.max(context.replica().time(), state.note == null ? 0 : state.note.time() + 1);
    SortedMap<String, Long> published = settings.published;
    before.forEach(pattern -> published.put(pattern.toString(), time));
    settings.hidden.forEach(pattern -> published.remove(pattern.toString()));
    while (published.size() > Choice.MAX_PATTERNS) {
      published.remove(
          Collections.min(published.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    state.note =
        new Control.Note(
            context.replica().epoch(),
            time,
            new HidingNote(time, settings.hidden, published).seal(secret.get()));
  }

  /**
   * Hides what a note of ours hid, unless we or another recalled note published it since. Says
   * whether anything was hidden. No note publishes what is hidden now.
   */
  boolean recall(byte[] sealed) {
    HidingNote note = HidingNote.open(sealed, secret.get()).orElse(null);
    if (note == null) {
      return false;
    }
    Registry.Settings settings = registry.get().settings;
    List<ZonePattern> before = settings.hidden;
    Map<String, Long> known = Map.copyOf(settings.published);
    note.published().forEach((pattern, time) -> settings.published.merge(pattern, time, Math::max));
    before.forEach(pattern -> settings.published.remove(pattern.toString()));
    Stream<ZonePattern> recalled =
        note.patterns().stream()
            .filter(each -> settings.published.getOrDefault(each.toString(), 0L) < note.time());
    List<ZonePattern> after =
        new Choice(Stream.concat(before.stream(), recalled).toList()).patterns();
    // Those that hold that note take only a later one, whatever our clock says.
    Feed.State state = registry.get().own().state;
    if (state.note == null || state.note.time() < note.time()) {
      state.note = new Control.Note(context.replica().epoch(), note.time(), sealed);
      note(before);
    } else if (!known.equals(settings.published)) {
      note(before);
    }
    if (after.equals(before)) {
      return false;
    }
    registry.get().hide(after);
    return announce(before);
  }

  /**
   * A note of an earlier epoch comes back at every opening. It counts once, since it can outlast
   * our record of what was published after it.
   */
  void returned(Control.Note note) {
    byte[] sealed = note.sealed();
    boolean earlier =
        note.epoch() != context.replica().epoch()
            && HidingNote.open(sealed, secret.get()).isPresent();
    long check = ByteBuffer.wrap(Sha256.of(sealed)).getLong();
    if (!earlier || registry.get().own().state.notesReturned.add(check)) {
      var _ = recall(sealed);
    }
  }

  /** Hides the zones that have moved here and were hidden. */
  void followMoves() {
    Registry.Settings settings = registry.get().settings;
    List<Name> moved =
        registry.get().hiddenMoves.finishEntry().stream()
            .filter(apex -> !registry.get().isHidden(apex))
            .toList();
    if (!moved.isEmpty()) {
      List<ZonePattern> before = settings.hidden;
      int room = Math.clamp(PATTERNS_FOR_MOVES - before.size(), 0, moved.size());
      Stream<ZonePattern> added = moved.stream().limit(room).map(ZonePattern::new);
      registry.get().hide(Stream.concat(before.stream(), added).toList());
      List<Name> beyond = moved.subList(room, moved.size());
      settings.hiddenBeyond.addAll(beyond);
      beyond.forEach(this::follow);
      var _ = announce(before);
    }
    registry.get().vetting.finishEntry().forEach(this::follow);
  }

  /** An old origin names some of the zones that it hid. */
  void hear(String island, List<ZonePattern> apexes) {
    registry.get().hiddenMoves.hear(island, apexes);
    followMoves();
  }

  /**
   * An old origin has named all that it hid under some suffixes, or with none is ready to be asked.
   */
  void ceded(String island, Control.Ceded answer) {
    followMoves();
    if (registry.get().hiddenMoves.heardWhole(island) && !answer.suffixes().isEmpty()) {
      registry.get().vetting.answered(island, answer).forEach(this::follow);
    } else {
      registry.get().vetting.askAgain(island);
    }
  }

  /**
   * On an order to publish: lets out the zones that await their old island, or are hidden without a
   * pattern. Says if there were any.
   */
  boolean vouchFor(List<ZonePattern> patterns) {
    SortedSet<Name> hiddenBeyond = registry.get().settings.hiddenBeyond;
    List<ZonePattern> beyond =
        patterns.stream().filter(each -> hiddenBeyond.contains(each.name())).toList();
    for (ZonePattern pattern : beyond) {
      hiddenBeyond.remove(pattern.name());
      follow(pattern.name());
    }
    if (!beyond.isEmpty()) {
      note(beyond);
    }
    List<Name> freed = registry.get().vetting.release(new Choice(patterns)::matches);
    freed.forEach(this::follow);
    return !freed.isEmpty() || !beyond.isEmpty();
  }

  /** At a restore. The backup may be older than an order to hide, of which these islands know. */
  static void doubt(Feed own) {
    own.state.witnesses.addAll(own.subscribers.keySet());
    own.state.witnessesAsked.clear();
    own.state.inDoubt = !own.state.witnesses.isEmpty();
  }

  /** An island that opens a session has already returned its note, if it had one. */
  static void opened(Feed own, String island, boolean knewEarlierEpoch) {
    own.state.witnesses.remove(island);
    if (knewEarlierEpoch) {
      own.state.witnesses.clear();
    }
  }

  /** Answers a restored origin, at which we open no session if we follow it through a hub. */
  void testify(String origin, Control.Recall recall) {
    Feed feed = registry.get().find(origin);
    if (feed != null && !feed.own) {
      giveBack(feed);
      context.send(origin, new Control(origin, 0, new Control.Recalled(recall.epoch())));
    }
  }

  /** An answer to an earlier restore says nothing of what was hidden since. */
  void testified(String island, Control.Recalled answer) {
    if (answer.epoch() == context.replica().epoch()) {
      registry.get().own().state.witnesses.remove(island);
    }
  }

  /** The newest goes first, as it may have published what an earlier one hides. */
  private void giveBack(Feed feed) {
    Stream.concat(Stream.ofNullable(feed.state.note), feed.state.earlierNotes.stream())
        .forEach(note -> context.send(feed.origin, new Control(feed.origin, 0, note)));
  }

  /** Asks the witnesses, ends the doubt if none is awaited any more, and says whether it has. */
  boolean endDoubt() {
    Feed.State state = registry.get().own().state;
    if (!state.inDoubt) {
      return false;
    }
    state.witnesses.removeIf(island -> !registry.get().topology().isIsland(island));
    state.witnessesAsked.retainAll(state.witnesses);
    for (String island : state.witnesses) {
      if (state.witnessesAsked.add(island)) {
        Control.Body question = new Control.Recall(context.replica().epoch());
        context.send(island, new Control(context.island(), 0, question));
      }
    }
    state.inDoubt = !state.witnesses.isEmpty();
    return !state.inDoubt;
  }

  /**
   * Keeps an origin's note that the upstream has sent. A restored origin may have written it
   * without the orders of the note before, so that one is kept too. Behind a hub it goes back at
   * once, as the origin asks only the subscribers that its backup names.
   */
  void hold(Feed feed, Control.Note note) {
    Control.Note held = feed.state.note;
    if (held != null && note.time() <= held.time()) {
      return;
    }
    feed.state.note = note;
    if (held != null && held.epoch() != note.epoch()) {
      feed.state.earlierNotes.removeIf(earlier -> earlier.epoch() == held.epoch());
      feed.state.earlierNotes.addFirst(held);
      if (!feed.origin.equals(feed.state.upstream)) {
        giveBack(feed);
      }
    }
  }

  /** Sends the feed's note to those that lack it, and read it. */
  void deliver(Feed feed) {
    Control.Note note = feed.state.note;
    if (note == null) {
      return;
    }
    if (feed.state.owesNote) {
      feed.state.owesNote = false;
      giveBack(feed);
    }
    for (FeedSubscriber subscriber : feed.subscribers.values()) {
      FeedSubscriber.State state = subscriber.state;
      if (state.noteSent != note.time() && !state.suspended) {
        state.noteSent = note.time();
        context.send(subscriber.island, new Control(feed.origin, state.session, note));
      }
    }
  }
}
