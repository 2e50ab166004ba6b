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
import java.util.stream.Stream;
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
  void hear(Aside.Briefing briefing) {
    List<Name> answered = List.copyOf(briefing.answered());
    // A site that was rebuilt from a whole file is briefed all the same.
    boolean outgrown = !hasExcerpt() && state.last != null;
    directory.learn(
        briefing.part(),
        !outgrown && !briefing.complete()
            ? new Excerpt(directory.self, areasAfter(briefing))
            : null);
    answered.stream().filter(state.asked::contains).forEach(state.answered::add);
    save();
  }

  private List<Name> areasAfter(Aside.Briefing briefing) {
    Excerpt held = directory.federation().excerpt();
    List<Name> told = List.copyOf(briefing.areas());
    return briefing.unsure() && held != null
        ? Stream.concat(held.areas().stream(), told.stream()).distinct().sorted().toList()
        : told;
  }

  @SuppressWarnings("ReferenceEquality") // the leader asks ten times a second
  private @Nullable Addressed wanted() {
    Federation known = directory.federation();
    if (wantedOf != known) {
      wantedOf = known;
      wanted = hasExcerpt() ? wishOf(known) : lastWidened();
    }
    return wanted;
  }

  /** An authority that is restored must learn again that this site has outgrown its excerpt. */
  private @Nullable Addressed lastWidened() {
    return state.last == null ? null : new Addressed(state.last.authority, Aside.Wish.EVERYTHING);
  }

  /** An island that is no longer a site may pass on anything, so it needs everything. */
  private @Nullable Addressed wishOf(Federation known) {
    String self = directory.self;
    String hub = FleetIndex.hubOf(known, self);
    if (hub == null) {
      return known.parties().stream()
          .filter(party -> party.authority() && !party.name().equals(self))
          .map(Party::name)
          .max(Comparator.comparing(name -> name.equals(authority())))
          .map(name -> new Addressed(name, Aside.Wish.EVERYTHING))
          .orElse(null);
    }
    List<String> sites =
        new FleetIndex(known, hub).topicSites().stream().filter(it -> !it.equals(self)).toList();
    return new Addressed(
        hub,
        Math.max(sites.size(), state.asked.size()) > FleetIndex.MAX_TOPICS
            ? Aside.Wish.EVERYTHING
            : new Aside.Wish(false, sites, List.copyOf(state.asked), state.patterns));
  }

  private boolean hasExcerpt() {
    return directory.federation().excerpt() != null;
  }

  private void save() {
    wantedOf = null;
    directory.store.put(KEY, Cbor.encode(state));
  }
}
