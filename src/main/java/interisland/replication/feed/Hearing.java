package interisland.replication.feed;

import interisland.base.health.AlarmKind;
import interisland.dns.ZonePattern;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.replication.feed.publish.Hiding;
import interisland.replication.feed.registry.EndedSessions;
import interisland.replication.feed.registry.RecalledHides;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.SealedHides;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back what a restored island publishes until it has heard all its {@linkplain
 * interisland.dtn.directory.Directory#witnesses witnesses}. An island says which hides it knows of
 * as soon as it notices the restore, and says nothing if it knows of none. So each witness is asked
 * about a session that never existed. Its denial comes on the same channel, after all that it had
 * to say. The state loop owns it.
 */
final class Hearing implements OwnSuffixes.Witnesses {
  private static final Logger LOG = LoggerFactory.getLogger(Hearing.class);
  private static final int MOST_NAMED = 10;

  private final Context context;
  private final Supplier<Registry> registry;
  private final Hiding hiding;

  Hearing(Context context, Supplier<Registry> registry, Hiding hiding) {
    this.context = context;
    this.registry = registry;
    this.hiding = hiding;
  }

  /** The witnesses that have yet to return their statements, or to finish their report. */
  List<String> unheard() {
    Registry.Settings settings = registry.get().settings;
    if (settings.restoredAt == 0) {
      return List.of();
    }
    Set<String> owing = Set.copyOf(context.directory().witnessesOwingStatements());
    return context.directory().witnesses().stream()
        .filter(island -> owing.contains(island) || !settings.hidesHeard.contains(island))
        .toList();
  }

  @Override
  public boolean areAllHeard() {
    return unheard().isEmpty();
  }

  /** The number of the session that is asked about. It is no real one's, nor an earlier life's. */
  long question() {
    return EndedSessions.ALL - context.replica().epoch();
  }

  /** The island has answered the {@link #question}. */
  void answered(String island) {
    registry.get().settings.witnessesAsked.remove(island);
    if (registry.get().settings.hidesHeard.add(island)) {
      new SealedHides(context, registry.get()).send(List.of(island));
    }
  }

  /** The question to an island, or its answer, may have been lost. */
  void askAgain(String island) {
    registry.get().settings.witnessesAsked.remove(island);
  }

  /** Hides what has been recalled, unless a witness may still outdate it. Only in a command. */
  private void settleIfDue() {
    RecalledHides recalled = new RecalledHides(context, registry.get());
    if (!recalled.isEmpty() && (!context.suffixes().isPaused() || areAllHeard())) {
      settle();
    }
  }

  /**
   * Collects what an island tells of hides. If they are more than a note holds, they do not wait.
   */
  void hear(String island, Runnable collect) {
    RecalledHides recalled = new RecalledHides(context, registry.get());
    int before = recalled.lost().size();
    collect.run();
    int after = recalled.lost().size();
    if (after > before) {
      LOG.warn("{} saw {} zone(s) or pattern(s) hidden", island, after - before);
    }
    if (after + registry.get().settings.hidden.size() > Choice.MAX_PATTERNS) {
      settle();
    }
    settleIfDue();
  }

  @Override
  public void settle() {
    RecalledHides recalled = new RecalledHides(context, registry.get());
    if (recalled.isEmpty()) {
      return;
    }
    List<ZonePattern> lost = recalled.take();
    if (lost.isEmpty()) {
      new SealedHides(context, registry.get()).changed(); // our last note may have had more
    } else {
      LOG.warn(
          "{} zone(s) or pattern(s) are hidden again, such as {}; they stay here until `publish`",
          lost.size(),
          lost.getFirst());
      hiding.hideAgain(lost);
    }
  }

  /** Ends a log entry. */
  void review() {
    Registry.Settings settings = registry.get().settings;
    if (settings.restoredAt == 0) {
      return;
    }
    if (context.suffixes().isPaused() || context.suffixes().hasSavedOrder()) {
      for (String island : context.directory().witnesses()) {
        if (!settings.hidesHeard.contains(island) && settings.witnessesAsked.add(island)) {
          context.send(island, new Control(context.island(), question(), new Control.Ask()));
        }
      }
    }
    settleIfDue();
    showAlarm();
  }

  void showAlarm() {
    // The alarm about joins says the same.
    List<String> unheard =
        context.suffixes().hasSavedOrder() && !context.directory().awaitsJoins()
            ? unheard()
            : List.of();
    if (unheard.isEmpty()) {
      context.replica().alarms().clear(AlarmKind.AWAITS_NEIGHBOURS, context.island());
    } else {
      context
          .replica()
          .alarms()
          .raise(
              AlarmKind.AWAITS_NEIGHBOURS,
              context.island(),
              ("%s may know of a zone that was hidden after this island's backup, so nothing is published until they are heard."
                      + " If `interisland resume` lists every hidden zone, run `interisland resume --all --no-wait`")
                  .formatted(
                      unheard.size() <= MOST_NAMED
                          ? unheard
                          : "%s and %d more"
                              .formatted(
                                  unheard.subList(0, MOST_NAMED), unheard.size() - MOST_NAMED)));
    }
  }
}
