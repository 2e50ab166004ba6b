package interisland.replication.feed;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.origin.serial.OwnSerials;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.zone.Claim;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Keeps a zone hidden when its suffix changes hands. The old origin names its hidden zones to the
 * new one, the earlier islands that it has not heard itself, and any that came between the two. The
 * new one takes that only of zones that have come to it from or through that island. Either may
 * hear of the move first. It acts from format 4, while a command is applied.
 */
record HiddenMoves(Context context, Registry registry) {
  /** A suffix that came to us from this island, perhaps by way of others. */
  record Gain(Name suffix, String island, long at) {}

  /** All that is stored. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class State {
    /** By their new origin, the hidden zones that wait until we know its format. */
    SortedMap<String, NavigableSet<Name>> untold = new TreeMap<>();

    /** By their old origin, the hidden zones that wait until we hear of their move. */
    SortedMap<String, NavigableSet<Name>> foretold = new TreeMap<>();

    /**
     * By their new origin, the suffixes on which it is owed an answer. With none it is only told to
     * ask: an answer that is sent unasked may arrive after later moves, and pass for one on those.
     */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedMap<String, NavigableSet<Name>> ceded = new TreeMap<>();

    /** By their new origin, the time that its answer must repeat from its questions. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedMap<String, Long> waitingSince = new TreeMap<>();

    /** The old origins of whose answer under way a name could not be taken. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    NavigableSet<String> misheard = new TreeSet<>();

    List<Gain> gains = new ArrayList<>();

    /** The suffixes that are nobody's, each with the island that had it last. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    List<Control.Former> vacant = new ArrayList<>();

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    List<Trails.Trail> trails = new ArrayList<>();
  }

  private State state() {
    if (registry.settings.hiddenMoves == null) {
      registry.settings.hiddenMoves = new State();
    }
    return registry.settings.hiddenMoves;
  }

  /** After the ceded zones have been found. */
  void suffixesMoved(List<Claim> before) {
    String self = context.island();
    Map<Name, String> owners = new HashMap<>();
    if (registry.settings.hiddenMoves != null) {
      state().vacant.forEach(former -> owners.put(former.suffix(), former.island()));
      state().vacant.clear();
    }
    before.forEach(claim -> owners.put(claim.suffix(), claim.island()));
    new Trails(state().trails).moved(owners, registry.topology(), self);
    NavigableSet<Name> suffixes = new TreeSet<>(owners.keySet());
    suffixes.addAll(registry.topology().suffixes().keySet());
    for (Name suffix : suffixes) {
      String old = FeedTopology.owner(owners, suffix);
      registry.vetting.separate(suffix);
      if (old != null && registry.topology().owner(suffix) == null) {
        state().vacant.add(new Control.Former(suffix, old));
      } else if (old != null && !old.equals(self) && isOurs(suffix)) {
        state().gains.removeIf(gain -> gain.suffix.equals(suffix));
        state().gains.add(new Gain(suffix, old, context.replica().time()));
        registry.vetting.gained(suffix, suffixes, old);
      } else if (self.equals(old) && !isOurs(suffix)) {
        var _ = owed(requireNonNull(registry.topology().owner(suffix)));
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

  void learnFormat(String island) {}

  private NavigableSet<Name> owed(String heir) {
    var _ = untold(heir);
    return state().ceded.computeIfAbsent(heir, _ -> new TreeSet<>());
  }

  /** Tells an island again what we hid under those of these suffixes that are its own here. */
  void asked(String island, Control.Gained question) {
    for (ZonePattern pattern : question.suffixes()) {
      Name suffix = pattern.name();
      if (island.equals(registry.topology().owner(suffix))) {
        owed(island).add(suffix);
        state().waitingSince.merge(island, question.since(), Math::max);
        Stream.concat(registry.moves.ceded.stream(), absent())
            .filter(apex -> apex.isWithin(suffix) && registry.isHidden(apex))
            .filter(apex -> island.equals(registry.topology().owner(apex)))
            .forEach(untold(island)::add);
      }
    }
  }

  /** A zone may have been removed before its suffix moved, or not have been added yet. */
  private Stream<Name> absent() {
    return Stream.of(
            new OwnSerials(context.replica(), context.ledger()).removed().stream(),
            registry.settings.hidden.stream().map(ZonePattern::name),
            registry.settings.hiddenBeyond.stream())
        .flatMap(names -> names)
        .filter(apex -> !apex.isWildcard());
  }

  void hear(String island, List<ZonePattern> apexes) {
    NavigableSet<Name> foretold = state().foretold.computeIfAbsent(island, _ -> new TreeSet<>());
    for (ZonePattern pattern : apexes) {
      Name apex = pattern.name();
      if (foretold.size() >= Choice.MAX_PATTERNS
          && island.equals(registry.topology().owner(apex))) {
        state().misheard.add(island);
      } else if (!apex.isWildcard()) {
        foretold.add(apex);
      }
    }
  }

  /**
   * At the end of an island's answer: whether all its names were taken. If not, it is asked again.
   */
  boolean heardWhole(String island) {
    return !state().misheard.remove(island);
  }

  /**
   * Takes an old origin's word that another island had the suffix before it. Says whether that is
   * news, so that islands which have passed a suffix to and fro do not name each other for ever.
   */
  boolean referred(String by, Control.Former former) {
    long at = gains(by, former.suffix()).mapToLong(Gain::at).max().orElse(0);
    boolean news =
        !former.island().equals(context.island())
            && !former.island().equals(by)
            && state().gains.stream()
                .noneMatch(
                    gain ->
                        gain.island.equals(former.island())
                            && gain.suffix.equals(former.suffix())
                            && gain.at >= at);
    if (news) {
      state().gains.add(new Gain(former.suffix(), former.island(), at));
    }
    return news;
  }

  /** Tells the new origins whose format is known, and gives the zones that we must now hide. */
  List<Name> finishEntry() {
    State state = registry.settings.hiddenMoves;
    if (state == null) {
      return List.of();
    }
    state.untold.entrySet().removeIf(each -> tell(each.getKey(), each.getValue()));
    List<Name> due = new ArrayList<>();
    state.foretold.forEach(
        (island, apexes) -> {
          // One that is still that island's here may be about to move.
          for (Name apex : List.copyOf(apexes)) {
            if (!island.equals(registry.topology().owner(apex))) {
              apexes.remove(apex);
              OptionalLong since = cameAt(island, apex);
              if (since.isEmpty() || !isOurs(apex)) {
                state.misheard.add(island);
              } else if (!isPublished(apex, since.getAsLong())) {
                due.add(apex);
              }
            }
          }
        });
    state.foretold.values().removeIf(NavigableSet::isEmpty);
    return due;
  }

  /** Returns whether nothing is left to wait for. An island before format 4 cannot be told. */
  private boolean tell(String heir, NavigableSet<Name> apexes) {
    NavigableSet<Name> suffixes = state().ceded.remove(heir);
    // The live zones go first, so that they get the patterns which the new origin can spare.
    Map<Boolean, List<Name>> byLife =
        apexes.stream()
            .filter(registry::isHidden)
            .collect(Collectors.partitioningBy(registry.moves.ceded::contains));
    Stream.of(true, false).map(byLife::get).forEach(names -> name(heir, names));
    if (suffixes != null && suffixes.isEmpty()) {
      send(heir, ceded(heir, List.of()));
    } else if (suffixes != null) {
      suffixes.stream()
          .gather(Gatherers.windowFixed(Choice.MAX_PATTERNS))
          .forEach(some -> send(heir, ceded(heir, some)));
    }
    state().waitingSince.remove(heir);
    return true;
  }

  private Control.Ceded ceded(String heir, List<Name> suffixes) {
    return new Control.Ceded(
        suffixes.stream().map(ZonePattern::new).toList(),
        suffixes.stream()
            .flatMap(
                each -> Stream.concat(registry.vetting.unheard(each, heir), between(each, heir)))
            .distinct()
            .toList(),
        state().waitingSince.getOrDefault(heir, 0L));
  }

  private Stream<Control.Former> between(Name suffix, String owner) {
    return new Trails(state().trails)
        .formers(suffix)
        .filter(former -> !former.island().equals(owner))
        .filter(former -> owner.equals(registry.topology().owner(former.suffix())));
  }

  private void name(String heir, List<Name> apexes) {
    apexes.stream()
        .map(ZonePattern::new)
        .gather(Gatherers.windowFixed(Choice.MAX_PATTERNS))
        .forEach(some -> send(heir, new Control.Hidden(some)));
  }

  private void send(String heir, Control.Body body) {
    context.send(heir, new Control(context.island(), 0, body));
  }

  /**
   * When the zone's suffix came from or through that island, or 0 if that is not known. Empty if it
   * did not.
   */
  private OptionalLong cameAt(String island, Name apex) {
    OptionalLong at = gains(island, apex).mapToLong(Gain::at).min();
    return at.isEmpty() && registry.vetting.awaits(island, apex) ? OptionalLong.of(0) : at;
  }

  private Stream<Gain> gains(String island, Name apex) {
    return state().gains.stream()
        .filter(gain -> gain.island.equals(island) && apex.isWithin(gain.suffix));
  }

  /** Whether our operator has published the zone since it came. */
  private boolean isPublished(Name apex, long since) {
    return registry.settings.published.getOrDefault(new ZonePattern(apex).toString(), -1L) >= since;
  }

  private boolean isOurs(Name name) {
    return context.island().equals(registry.topology().owner(name));
  }
}
