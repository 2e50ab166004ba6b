package interisland.replication.feed;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.origin.zones.Endings;
import interisland.zone.Claim;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a zone hidden when its suffix changes hands. The old origin names its hidden zones to the
 * new one, which takes that only of zones that have come to it from that island. Either may hear of
 * the move first. It acts from format 4, while a command is applied.
 */
record HiddenMoves(Context context, Registry registry) {
  /** Each name takes one of the new origin's patterns, so zones that are gone leave it some. */
  private static final int MAX_REMOVED = Choice.MAX_PATTERNS - 10;

  /** A suffix that came to us from this island. */
  record Gain(Name suffix, String island, long at) {}

  /** All that is stored. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class State {
    /** By their new origin, the hidden zones that wait until we know its format. */
    SortedMap<String, NavigableSet<Name>> untold = new TreeMap<>();

    /** By their old origin, the hidden zones that wait until we hear of their move. */
    SortedMap<String, NavigableSet<Name>> foretold = new TreeMap<>();

    /** By their new origin, the suffixes of which it is still to hear that all has been told. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedMap<String, NavigableSet<Name>> ceded = new TreeMap<>();

    List<Gain> gains = new ArrayList<>();
  }

  private State state() {
    if (registry.settings.hiddenMoves == null) {
      registry.settings.hiddenMoves = new State();
    }
    return registry.settings.hiddenMoves;
  }

  /** After the ceded zones have been found. */
  void suffixesMoved(List<Claim> before) {
    if (context.replica().format() < 4) {
      return;
    }
    String self = context.island();
    Map<Name, String> owners = new HashMap<>();
    before.forEach(claim -> owners.put(claim.suffix(), claim.island()));
    NavigableSet<Name> suffixes = new TreeSet<>(owners.keySet());
    suffixes.addAll(registry.topology().suffixes().keySet());
    for (Name suffix : suffixes) {
      String old = FeedTopology.owner(owners, suffix);
      if (old != null && !old.equals(self) && isOurs(suffix)) {
        state().gains.removeIf(gain -> gain.suffix.equals(suffix));
        state().gains.add(new Gain(suffix, old, context.replica().time()));
        List<Name> apart =
            suffixes.stream()
                .filter(each -> each.isWithin(suffix) && !each.equals(suffix))
                .toList();
        registry.vetting.gained(suffix, apart, old);
      } else if (self.equals(old)) {
        cede(registry.topology().owner(suffix), suffix);
      }
    }
    NavigableSet<Name> apexes = new TreeSet<>(registry.moves.ceded);
    absent().filter(apex -> self.equals(FeedTopology.owner(owners, apex))).forEach(apexes::add);
    for (Name apex : apexes) {
      String heir = registry.topology().owner(apex);
      if (heir != null
          && registry.isHidden(apex)
          && !heir.equals(FeedTopology.owner(owners, apex))) {
        untold(heir).add(apex);
      }
    }
  }

  private NavigableSet<Name> untold(String heir) {
    if (!state().untold.containsKey(heir)) {
      learnFormat(heir);
    }
    return state().untold.computeIfAbsent(heir, _ -> new TreeSet<>());
  }

  void learnFormat(String island) {
    if (context.post().format(island) == 1) {
      // Every version passes over this, and its acknowledgement shows the format.
      context.send(island, new Control(context.island(), 0, new Control.Unknown()));
    }
  }

  private void cede(@Nullable String heir, Name suffix) {
    if (heir != null && !heir.equals(context.island())) {
      var _ = untold(heir);
      state().ceded.computeIfAbsent(heir, _ -> new TreeSet<>()).add(suffix);
    }
  }

  /** Tells an island again what we hid under those of these suffixes that are its own here. */
  void asked(String island, List<ZonePattern> suffixes) {
    for (ZonePattern pattern : suffixes) {
      Name suffix = pattern.name();
      if (island.equals(registry.topology().owner(suffix))) {
        cede(island, suffix);
        Stream.concat(registry.moves.ceded.stream(), absent())
            .filter(apex -> apex.isWithin(suffix) && registry.isHidden(apex))
            .filter(apex -> island.equals(registry.topology().owner(apex)))
            .forEach(untold(island)::add);
      }
    }
  }

  /** A zone may have been removed before its suffix moved, or not have been added yet. */
  private Stream<Name> absent() {
    return Stream.concat(
            new Endings(context.replica(), context.ledger()).removed().stream(),
            registry.settings.hidden.stream().map(ZonePattern::name))
        .filter(apex -> !apex.isWildcard());
  }

  void hear(String island, List<ZonePattern> apexes) {
    NavigableSet<Name> foretold = state().foretold.computeIfAbsent(island, _ -> new TreeSet<>());
    apexes.stream()
        .map(ZonePattern::name)
        .filter(apex -> !apex.isWildcard())
        .limit(Choice.MAX_PATTERNS - foretold.size())
        .forEach(foretold::add);
  }

  /** Tells the new origins whose format is known, and gives the zones that we must now hide. */
  List<ZonePattern> finishEntry() {
    State state = registry.settings.hiddenMoves;
    if (state == null) {
      return List.of();
    }
    state.untold.entrySet().removeIf(each -> tell(each.getKey(), each.getValue()));
    List<ZonePattern> due = new ArrayList<>();
    state.foretold.forEach(
        (island, apexes) -> {
          // One that is still that island's here may be about to move.
          for (Name apex : List.copyOf(apexes)) {
            if (!island.equals(registry.topology().owner(apex))) {
              apexes.remove(apex);
              if (isOurs(apex) && gains(island, apex).anyMatch(gain -> !isPublished(apex, gain))) {
                due.add(new ZonePattern(apex));
              }
            }
          }
        });
    state.foretold.values().removeIf(NavigableSet::isEmpty);
    return due;
  }

  /** Returns whether nothing is left to wait for. An island before format 4 cannot be told. */
  private boolean tell(String heir, NavigableSet<Name> apexes) {
    int format = context.post().format(heir);
    if (format == 1 && registry.topology().isIsland(heir)) {
      return false;
    }
    NavigableSet<Name> suffixes = state().ceded.remove(heir);
    if (format > 3) {
      NavigableSet<Name> left = new TreeSet<>(apexes);
      left.removeIf(apex -> !registry.isHidden(apex));
      List<Name> told = foremost(left);
      told.forEach(left::remove);
      send(heir, told.stream(), Control.Hidden::new);
      // Where a name is left out, the new origin goes on holding back the zones that it adds.
      Stream<Name> complete =
          (suffixes == null ? Stream.<Name>empty() : suffixes.stream())
              .filter(suffix -> left.stream().noneMatch(apex -> apex.isWithin(suffix)));
      send(heir, complete, Control.Ceded::new);
    }
    return true;
  }

  /** The zones that we have or that a pattern names, and then some of the removed ones. */
  private List<Name> foremost(NavigableSet<Name> apexes) {
    NavigableSet<Name> current = new TreeSet<>(registry.moves.ceded);
    registry.settings.hidden.forEach(pattern -> current.add(pattern.name()));
    return Stream.concat(
            apexes.stream().filter(current::contains),
            apexes.stream().filter(apex -> !current.contains(apex)).limit(MAX_REMOVED))
        .limit(Choice.MAX_PATTERNS)
        .toList();
  }

  private void send(
      String heir, Stream<Name> names, Function<List<ZonePattern>, Control.Body> body) {
    names
        .map(ZonePattern::new)
        .gather(Gatherers.windowFixed(Choice.MAX_PATTERNS))
        .forEach(some -> context.send(heir, new Control(context.island(), 0, body.apply(some))));
  }

  private Stream<Gain> gains(String island, Name apex) {
    return state().gains.stream()
        .filter(gain -> gain.island.equals(island) && apex.isWithin(gain.suffix));
  }

  /** Whether our operator has published the zone since it came. */
  private boolean isPublished(Name apex, Gain gain) {
    return registry.settings.published.getOrDefault(new ZonePattern(apex).toString(), -1L)
        >= gain.at;
  }

  private boolean isOurs(Name name) {
    return context.island().equals(registry.topology().owner(name));
  }
}
