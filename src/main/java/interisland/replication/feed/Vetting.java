package interisland.replication.feed;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.zone.Zone;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.Predicate;

/**
 * Holds back a zone that is added under a suffix which has just come to us, until the suffix's old
 * island has said {@linkplain HiddenMoves which zones it hid}. Such a zone is listed, so its names
 * miss at other islands, but none of its records leaves. It acts from format 4, while a command is
 * applied.
 */
record Vetting(Context context, Registry registry) {
  /** A restore at either island may lose the question or its answer. */
  private static final long ASK_AGAIN_MS = 3_600_000;

  private static final long NEVER = -1;

  /**
   * A suffix whose old island has yet to answer.
   *
   * @param apart the suffixes within it, whose zones did not come with it
   * @param heardAt the time of that island's list when the held zones were last compared with it
   */
  record Doubt(Name suffix, List<Name> apart, String island, long askedAt, long heardAt) {
    boolean covers(Name apex) {
      return apex.isWithin(suffix) && apart.stream().noneMatch(apex::isWithin);
    }
  }

  private List<Doubt> doubts() {
    return registry.settings.doubts;
  }

  private NavigableSet<Name> held() {
    return registry.own().state.unvetted;
  }

  void gained(Name suffix, List<Name> apart, String island) {
    doubts().removeIf(doubt -> doubt.suffix.equals(suffix) && doubt.island.equals(island));
    doubts().add(new Doubt(suffix, apart, island, NEVER, NEVER));
    if (registry.topology().isIsland(island)) {
      registry.hiddenMoves.learnFormat(island);
    }
  }

  /** Before the list takes the zone in. One that it has already is published, or held already. */
  void replaced(Name apex) {
    if (doubts().isEmpty()) {
      return;
    }
    Zone zone = context.zone(apex);
    Listing listing = registry.own().catalog.get(apex);
    if (zone == null || !zone.whole() || !zone.info().origin().equals(context.island())) {
      held().remove(apex);
    } else if ((listing == null || listing.hasMoved()) && isInDoubt(apex)) {
      held().add(apex);
    }
  }

  private boolean isInDoubt(Name apex) {
    return !registry.isHidden(apex)
        && doubts().stream().anyMatch(doubt -> doubt.covers(apex) && !wasListed(doubt, apex));
  }

  private boolean wasListed(Doubt doubt, Name apex) {
    Feed old = registry.feeds.get(doubt.island);
    return old != null && old.catalog.get(apex) != null;
  }

  /** Call it once the zones that the island named are hidden. Gives those that may now leave. */
  List<Name> answered(String island, List<ZonePattern> suffixes) {
    doubts()
        .removeIf(
            doubt ->
                doubt.island.equals(island) && suffixes.contains(new ZonePattern(doubt.suffix)));
    return settle();
  }

  /** Asks the old islands, and gives the zones that may now leave. */
  List<Name> finishEntry() {
    if (doubts().isEmpty()) {
      return List.of();
    }
    List<Doubt> before = List.copyOf(doubts());
    doubts().removeIf(doubt -> !canAnswer(doubt.island));
    doubts().replaceAll(this::pursued);
    return before.equals(doubts()) ? List.of() : settle();
  }

  /** Format 1 stands for one that is not known yet. */
  private boolean canAnswer(String island) {
    int format = context.post().format(island);
    return registry.topology().isIsland(island) && (format == 1 || format > 3);
  }

  private Doubt pursued(Doubt doubt) {
    long heardAt = context.editor().snapshot().confirmedAt(doubt.island);
    long askedAt = doubt.askedAt;
    if (context.post().format(doubt.island) > 3
        && (askedAt == NEVER || heardAt > askedAt + ASK_AGAIN_MS)) {
      askedAt = Math.max(heardAt, context.replica().time());
      Control.Body question = new Control.Gained(List.of(new ZonePattern(doubt.suffix)));
      context.send(doubt.island, new Control(context.island(), 0, question));
    }
    return new Doubt(doubt.suffix, doubt.apart, doubt.island, askedAt, heardAt);
  }

  /** Gives the zones that need no holding back any more, as they are hidden or out of doubt. */
  List<Name> settle() {
    return release(apex -> !isInDoubt(apex));
  }

  List<Name> release(Predicate<Name> which) {
    List<Name> freed = held().stream().filter(which).toList();
    freed.forEach(held()::remove);
    return freed;
  }
}
