package interisland.dtn.directory;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Excerpt;
import interisland.federation.Federation;
import interisland.federation.Party;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a site that holds an excerpt of the directory asks of its headquarters. The site's log keeps
 * its last wish, so headquarters hears that again after either has lost its state. The store's
 * owner owns it.
 */
final class Wishes {
  private static final byte[] KEY = Keyspace.DIRECTORY.key(15).toBytes();

  /** A wish, and the authority that it is for. */
  private record Addressed(String authority, Aside.Wish wish) {}

  /** All that is stored. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  private static final class State {
    NavigableSet<Name> asked = new TreeSet<>();
    NavigableSet<Name> answered = new TreeSet<>();
    List<ZonePattern> patterns = List.of();
    @Nullable Addressed last;

    /** Whether the site has outgrown its excerpt, and been given the statements it was spared. */
    boolean hasLog;

    /** The place of the last wish in the log. */
    long lastAt = GossipState.NOTHING;
  }

  private final FederationState directory;
  private final State state;

  /** The wish that follows from the state and from {@link #wantedOf}. */
  private @Nullable Addressed wanted;

  private @Nullable Federation wantedOf;

  Wishes(FederationState directory) {
    this.directory = directory;
    byte[] saved = directory.store.get(KEY);
    state = saved == null ? new State() : Cbor.decode(saved, State.class);
  }

  /** The authority that was last asked. It may be no neighbour. */
  @Nullable String authority() {
    return state.last == null ? null : state.last.authority;
  }

  NavigableSet<Name> answered() {
    return Collections.unmodifiableNavigableSet(state.answered);
  }

  /**
   * Says whether the answer is still to come. One name more than the limit stands for the rest.
   *
   * @param confirmed how far the authority has read our log
   */
  boolean ask(Name name, long confirmed) {
    if (hasExcerpt() && state.asked.size() <= FleetIndex.MAX_TOPICS && state.asked.add(name)) {
      if (confirmed >= state.lastAt && wasWatched(name)) {
        state.answered.add(name);
      }
      save();
    }
    return hasExcerpt() && !state.answered.contains(name);
  }

  /** Whether the last wish had the name as a pattern, which brings all that the name would. */
  private boolean wasWatched(Name name) {
    return name.isWildcard()
        && state.last != null
        && state.last.wish.patterns().contains(new ZonePattern(name))
        && state.answered.containsAll(state.last.wish.names());
  }

  void watch(List<ZonePattern> patterns) {
    if (hasExcerpt() && !patterns.equals(state.patterns)) {
      state.patterns = patterns;
      save();
    }
  }

  /** Whether the last wish is for that party, and lies past what it has read of the log. */
  boolean isUnread(String party, long confirmed) {
    return party.equals(authority()) && confirmed < state.lastAt;
  }

  /** Whether there is a new wish. It waits until the authority has the log up to the last one. */
  boolean isDue(long confirmed) {
    Addressed next = wanted();
    return next != null
        && !next.equals(state.last)
        && (confirmed >= state.lastAt || !next.authority.equals(authority()));
  }

  /** Puts the wish in the log, in place of the last. */
  void write() {
    Addressed next = wanted();
    if (next != null) {
      if (state.last != null) {
        directory.log.dropAsides(state.last.authority, state.lastAt);
      }
      directory.log.append(next.wish, Audience.only(next.authority));
      state.last = next;
      state.lastAt = directory.log.end();
      save();
    }
  }

  /** Takes an authority's briefing, which may hold anything. */
  void hear(String authority, Aside.Briefing briefing) {
    List<Name> answered = List.copyOf(briefing.answered());
    // A site that was rebuilt from a whole file is briefed all the same.
    boolean whole = briefing.complete() || hasOutgrown();
    directory.learn(
        authority, briefing, merged -> whole ? null : excerptAfter(authority, briefing, merged));
    List<Statement.Signed> log = briefing.log();
    if (log != null) {
      directory.log.rebase(log);
      state.hasLog = true;
    }
    answered.stream().filter(state.asked::contains).forEach(state.answered::add);
    save();
  }

  /** Only the site's present headquarters can end an area, and only if it is sure. */
  private Excerpt excerptAfter(String authority, Aside.Briefing briefing, Federation merged) {
    String hub = FleetIndex.hubOf(merged, directory.self);
    NavigableSet<Name> areas = new TreeSet<>(briefing.areas());
    Excerpt held = merged.excerpt();
    if (held != null && (briefing.unsure() || !authority.equals(hub))) {
      areas.addAll(held.areas());
    }
    return new Excerpt(directory.self, List.copyOf(areas));
  }

  @SuppressWarnings("ReferenceEquality") // the leader asks ten times a second
  private @Nullable Addressed wanted() {
    Federation known = directory.federation();
    if (wantedOf != known) {
      wantedOf = known;
      wanted = hasExcerpt() || hasOutgrown() ? wishOf(known) : null;
    }
    return wanted;
  }

  /**
   * An island that is no longer a site may pass on anything, so it needs everything. One that has
   * it goes on saying so, for a headquarters that is restored or new.
   */
  private @Nullable Addressed wishOf(Federation known) {
    String self = directory.self;
    String hub = FleetIndex.hubOf(known, self);
    Aside.Wish everything = Aside.Wish.forEverything(!state.hasLog);
    if (hub == null) {
      return known.parties().stream()
          .filter(party -> party.authority() && !party.name().equals(self))
          .map(Party::name)
          .max(Comparator.comparing(name -> name.equals(authority())))
          .map(name -> new Addressed(name, everything))
          .orElse(null);
    }
    if (!hasExcerpt()) {
      return new Addressed(hub, everything);
    }
    List<String> sites =
        new FleetIndex(known, hub).topicSites().stream().filter(it -> !it.equals(self)).toList();
    return new Addressed(
        hub,
        Math.max(sites.size(), state.asked.size()) > FleetIndex.MAX_TOPICS
            ? everything
            : new Aside.Wish(sites, List.copyOf(state.asked), state.patterns));
  }

  private boolean hasOutgrown() {
    return !hasExcerpt() && (state.last != null || state.hasLog);
  }

  private boolean hasExcerpt() {
    return directory.federation().excerpt() != null;
  }

  private void save() {
    wantedOf = null;
    directory.store.put(KEY, Cbor.encode(state));
  }
}
